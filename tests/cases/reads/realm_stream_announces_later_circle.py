"""The stream of one realm has the `member.add` of a circle that is joined later, and a listing then has its earlier posts.

Promise: api.md, "Subscriptions": joining a circle does not replay the events that the stream has passed. In the control
the guest is in the circle throughout.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, run_cli, run_comparison_case, run_json


def read_until(last_text, cursor):
    events = []
    while not events or (events[-1]["content"] or {}).get("text") != last_text:
        options = ["--after", events[-1]["cursor"] if events else cursor, "--count", 1, "-c", "guest"]
        events.append(json.loads(run_cli("--json", "tail", "project", *options).stdout))
    return events


def list_texts(events):
    return [event["content"]["text"] for event in events if event["action"]["type"] == "message.post"]


def run_scenario():
    Organization("alpha").add_person("guest")
    create_realm("project", "alpha", "guest")
    start = run_json("events", "project", "-c", "guest")["events"][-1]["cursor"]
    run_cli("circle", "create", "project/team", "-c", "alpha")
    add_guest = lambda: run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    if IS_CONTROL:
        add_guest()
    run_cli("post", "project/team", "earlier", "-c", "alpha")
    run_cli("post", "project", "passed", "-c", "alpha")
    events = read_until("passed", start)
    if not IS_CONTROL:
        add_guest()
    run_cli("post", "project/team", "later", "-c", "alpha")
    events += read_until("later", events[-1]["cursor"])
    (circle,) = [event["circle"] for event in events if event["action"]["type"] == "member.add"]
    listed = run_json("events", f"project/{circle}", "-c", "guest")["events"]
    streamed = ["earlier", "passed", "later"] if IS_CONTROL else ["passed", "later"]
    return (streamed, ["earlier", "later"]), (list_texts(events), list_texts(listed))


run_comparison_case(run_scenario)
