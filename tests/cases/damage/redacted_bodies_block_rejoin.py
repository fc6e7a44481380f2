"""After redactions of large messages, a node with an empty disk never rejoins, although its siblings use 20% of the budget.

Promise: CORE-7, a node with an empty disk rejoins without an operator. Erased bodies are holes, which the budget does
not count. A snapshot sends them as zeros, which its receiver must not allocate. `--archive` adds an archive.
`--control` redacts 40 messages instead of 160, so that the files' length fits in the budget.
"""

import shutil
import sys
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_leader,
    get_doctor_line,
    measure_directory,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    tables = '[storage]\ncheckpoint_interval_seconds = 1\ndisk_budget = "64 MiB"\n'
    if "--archive" in sys.argv:
        tables += 'min_local_history = "10s"\n' + create_archive_table("archive")
    nodes = create_organization("alpha", 3, tables)
    realm = create_realm("project", "alpha")
    for _ in range(40 if IS_CONTROL else 160):
        post = run_json("post", realm, "--file", "-", "--retry-timeout", "60s", input="x" * 500_000)
        run_cli("message", "redact", realm, post["event_id"])
    leader = find_leader(nodes)
    wait_until(lambda: leader.get_disk_usage()["used_bytes"] < 16 << 20, 30, "the bodies are erased")
    follower = next(node for node in nodes if node is not leader)
    follower.kill_server()
    shutil.rmtree(follower.directory / "data")
    follower.start_server()
    is_ready = follower.wait_until_ready(45, check=False).returncode == 0
    refusal_count = Path(f"{follower.directory}.log").read_text().count("no room for the leader's snapshot")
    length_mib = measure_directory(leader.directory / "data/governed") >> 20
    return is_ready, f"{is_ready=}; {refusal_count=}; {length_mib=}; leader: {get_doctor_line(leader, 'disk')}"


run_case(run_scenario, "the follower with an empty disk is ready within 45 s")
