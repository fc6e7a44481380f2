"""A full follower that is down during a change of leader never catches up if the third node lacks the store.

All nodes lose the store and fill their budgets. One follower is killed, the store returns to it and to the leader, and
the leader releases its history and restarts. Then the follower starts. `--control` omits the leader's restart.
"""

import os
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    create_organization,
    find_files_with,
    find_leader,
    run_case,
    run_cli,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "while all nodes run and two can use the store, the station accepts a post within 45 s"


def post_lines(timeout):
    options = ["--lines", "--file", "-", "--retry-timeout", timeout]
    return run_cli("post", "project", *options, input=("f" * 16384 + "\n") * 64, check=False).returncode == 0


def run_scenario():
    os.mkdir("archive")
    nodes = create_organization("alpha", 3, STORAGE_TABLE)
    for node in nodes:
        os.symlink("archive", f"{node.directory}-mount")
        node.restart_server(
            f'{STORAGE_TABLE}[archive]\ndirectory = "{WORK_DIRECTORY}/{node.directory}-mount"\ninterval = "1s"\n'
        )
    run_cli("realm", "create", "project")
    run_cli("post", "project", "FIRST-MESSAGE-MARKER")
    wait_until(lambda: find_files_with("archive", "FIRST-MESSAGE-MARKER"), 30, "the first post is archived")
    for node in nodes:
        os.remove(f"{node.directory}-mount")
    while post_lines("3s"):
        pass
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.kill_server()
    for node in (leader, follower):
        os.symlink("archive", f"{node.directory}-mount")
    wait_until(lambda: leader.get_disk_usage()["used_bytes"] < 20 << 20, 30, "the leader releases its history")
    if not IS_CONTROL:
        leader.restart_server()
        wait_until(lambda: find_leader(nodes) is leader, 30, "the node with the store leads again")
    time.sleep(2)
    follower.start_server()
    is_accepted = post_lines("45s")
    statuses = [node.get_operator_json("/status")["consensus"] for node in (leader, follower)]
    indexes = [status["applied_index"] for status in statuses]
    last_line = Path(f"{follower.directory}.log").read_text().splitlines()[-1][:160]
    return is_accepted, f"is_accepted={is_accepted}; applied_index of leader and follower: {indexes}; {last_line}"


run_case(run_scenario, EXPECTED)
