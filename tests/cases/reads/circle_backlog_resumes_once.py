"""`tail --all --cursor-file` prints each event of a circle once, wherever it stops around removals and returns.

Promise: READ-10. The guest misses posts in a child circle before joining it, while the stream runs after a removal, and
after a removal while it is stopped. Each run prints 7 events, so some stop inside a backlog. In the control the guest
is in the circle throughout.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, post_lines, run_case, run_cli

POST_COUNT = 20
texts = []


def read_until(last_text, count):
    while last_text not in texts:
        options = ["--all", "--from-start", "--cursor-file", "cursors.json", "--count", count]
        lines = run_cli("--json", "tail", *options, "-c", "guest").stdout.splitlines()
        posts = [event for event in map(json.loads, lines) if event["action"]["type"] == "message.post"]
        texts.extend(post["content"]["text"] for post in posts)


def change_membership(command):
    if not IS_CONTROL:
        run_cli("member", command, "project/team", "guest", "-c", "alpha")


def run_scenario():
    Organization("alpha").add_person("guest")
    create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    if IS_CONTROL:
        run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    expected = []
    for index in range(3):
        posts = [f"team {index} {number}" for number in range(POST_COUNT)]
        padding = [f"root {index} {number}" for number in range(7)]
        post_lines("project/team", "alpha", posts)
        post_lines("project", "alpha", [f"passed {index}"])
        read_until(f"passed {index}", 1)
        change_membership("add")
        post_lines("project", "alpha", [f"joined {index}", *padding])
        read_until(f"joined {index}", 7)
        read_until(padding[-1], 1)
        change_membership("remove")
        expected += posts
    actual = [text for text in texts if text.startswith("team")]
    is_correct = actual == expected and len(set(texts)) == len(texts)
    return (
        is_correct,
        f"{len(actual)} of the circle's {len(expected)} posts, and {len(texts) - len(set(texts))} repeats",
    )


run_case(run_scenario, "each post is printed once, in its circle's order")
