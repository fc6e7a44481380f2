"""An invitation to 200 circles takes two commits, so the stream of all realms skips the messages of the later circles.

`send_all` splits the memberships at half of the send window: 128 events at first, and 32 after failures. The stream
reopens at the first commit and passes over the other circles' backlog. The control invites to 100 circles.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

CIRCLE_COUNT = 100 if IS_CONTROL else 200
REQUEST_DELAY_SECONDS = 0.1


def delay_batch(path, body):
    """Give the inviter's writes the latency of a wide-area link."""
    if path == "/v1/batch":
        time.sleep(REQUEST_DELAY_SECONDS)


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    run_cli("grant", "issue", "guest", "-o", "guest.json", "--credential", "alpha-admin.json")
    guest_options = ["--credential", "guest.json"]
    run_cli("invite", "guest", "project")
    run_cli("realm", "accept", realm_id, *guest_options)
    start_process([BINARY, "--json", "tail", "--all", "--from-start", *guest_options], "tail.log")
    read_output = Path("tail.log").read_text
    wait_until(lambda: "member.add" in read_output(), 30, "the first events", interval_seconds=0.1)
    run_cli("member", "remove", "project", "guest")
    wait_until(lambda: "access_ended" in read_output(), 30, "the removal", interval_seconds=0.1)
    paths = [f"project/circle-{index}" for index in range(CIRCLE_COUNT)]
    for path in paths:
        run_cli("circle", "create", path)
        run_cli("post", path, "backlog")
    # The stream judges a removed realm once more at its next tick.
    time.sleep(2)
    run_cli("invite", "guest", *paths, "--endpoint", FaultProxy(node, delay_batch).url)
    run_cli("post", paths[0], "end-marker")
    wait_until(lambda: "end-marker" in read_output(), 30, "the last post", interval_seconds=0.1)
    listed_count = run_cli("events", "project", "--action", "message.post", *guest_options).stdout.count("backlog")
    streamed_count = read_output().count("backlog")
    return streamed_count == listed_count, f"`events` lists {listed_count} posts, `tail --all` printed {streamed_count}"


run_case(run_scenario, "the stream delivers the post of every circle of one invitation")
