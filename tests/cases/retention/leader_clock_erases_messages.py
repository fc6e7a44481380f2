"""A wrong wall clock on one of three nodes permanently erases confirmed messages on all of them.

With message_retention = "90d", the leader's clock is ahead by 100 days for about 15 s and is then
corrected. The leader expires its message bodies, and later archives those commits without bodies.
The two healthy followers then release their intact copies, because the catalog covers the commits.

Needs libfaketime. With --control no clock changes.
"""

import collections
import os
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    create_organization,
    create_realm,
    enable_faketime,
    find_files_with,
    find_leader,
    run_case,
    run_cli,
    run_json,
    set_clock_offset,
    wait_until,
)

MESSAGE_COUNT = 20


def format_settings():
    return (
        '[storage]\nmessage_retention = "90d"\ncheckpoint_interval_seconds = 2\n'
        'disk_budget = "64 MiB"\nmin_local_history = "45s"\n'
        f'[archive]\ndirectory = "{WORK_DIRECTORY / "archive"}"\ninterval = "3s"\n'
    )


def count_body_statuses(node, realm):
    events = run_json("events", realm, "--action", "message.post", "--endpoint", node.url)["events"]
    return dict(collections.Counter(event["body_status"] for event in events))


def run_scenario():
    Path("archive").mkdir()
    nodes = create_organization("alpha", 3, format_settings(), prepare_node=enable_faketime, worker_threads=None)
    realm = create_realm("project", "alpha")
    lines = "".join(f"confirmed-message-{index}\n" for index in range(MESSAGE_COUNT))
    run_cli("post", realm, "--lines", "--file", "-", input=lines)
    post_time = time.monotonic()
    time.sleep(15)  # A checkpoint and a maintenance pass record the bodies' age.

    leader = find_leader(nodes, 20)
    if not IS_CONTROL:
        set_clock_offset(leader, "+100d")
    time.sleep(14)
    set_clock_offset(leader, "+0")
    time.sleep(2)
    print("after the correction:", [count_body_statuses(node, realm) for node in nodes], flush=True)

    # Other traffic passes half of the budget, so that each node releases archived history.
    time.sleep(max(0, post_time + 50 - time.monotonic()))
    other_realm = create_realm("other", "alpha")
    Path("filler").write_text("".join(os.urandom(25_000).hex() + "\n" for _ in range(100)))
    for _ in range(8):
        # Near the end of its budget the station refuses content, which is correct.
        run_cli("post", other_realm, "--lines", "--file", "filler", "--retry-timeout", "2s", check=False)
        time.sleep(1)
    needle = b"confirmed-message-"
    wait_until(lambda: not any(find_files_with(node.directory / "data", needle) for node in nodes), 75)
    statuses = [count_body_statuses(node, realm) for node in nodes]
    copy_count = sum(len(find_files_with(path, needle)) for path in ["archive", *(node.directory for node in nodes)])
    verification = leader.run_command("archive", "verify", check=False)
    intact_count = sum(status == {"available": MESSAGE_COUNT} for status in statuses)
    return intact_count >= 2, (
        f"body statuses by node {statuses}; {copy_count} files of the nodes and the archive hold the messages; "
        f"archive verify exits {verification.returncode}"
    )


run_case(
    run_scenario,
    f"at least the two nodes with correct clocks serve all {MESSAGE_COUNT} messages, which are 2 minutes old",
)
