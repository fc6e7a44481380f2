"""After a burst of writes, the loss of one node of three stops the station permanently.

The station has an archive and a disk budget. In a burst, one follower reaches the end of its budget and takes no more log
entries, so it never learns of the volumes that would let it release history. If the leader is lost at that time, the follower
may not discard its state, and the replacement cannot join without a leader.

The timing varies, so the script makes trials for 80 s. With --control the same burst happens, and the node is lost
once all three are ready again.
"""

import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    START_TIME,
    WORK_DIRECTORY,
    create_archive_table,
    create_organization,
    find_leader,
    post_filler,
    run_case,
    run_cli,
    summarize_result,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'


def find_full_follower(nodes):
    """Return a follower that has used 96% of its budget and is over 50 log entries behind."""
    with contextlib.suppress(OSError):
        statuses = [node.get_operator_json("/status") for node in nodes]
        indexes = [status["consensus"]["applied_index"] for status in statuses]
        for node, status, index in zip(nodes, statuses, indexes):
            if (
                not status["is_leader"]
                and index + 50 < max(indexes)
                and node.get_disk_usage()["used_bytes"] > 0.96 * (32 << 20)
            ):
                return node


def run_trial(nodes):
    """Write until a follower is full, lose another node, and return whether a post then commits within 15 s."""
    follower = None
    for _ in range(100):
        post_filler("project", "alpha", 1 << 20)
        if follower := find_full_follower(nodes):
            break
    if IS_CONTROL:
        time.sleep(15)
        for node in nodes:
            node.wait_until_ready(40)
    leader = find_leader(nodes)
    lost_node = next(node for node in sorted(nodes, key=lambda node: node is not leader) if node is not follower)
    lost_node.kill_server()
    shutil.rmtree(lost_node.directory / "data")
    lost_node.start_server()
    return (
        run_cli("post", "project", "after the loss", "-c", "alpha", "--retry-timeout", "15s", check=False).returncode
        == 0
    )


def run_scenario():
    trial_count = 0
    while time.monotonic() - START_TIME < 80:
        trial_count += 1
        os.chdir(tempfile.mkdtemp(dir=WORK_DIRECTORY))
        os.environ["REALMLOG_HOME"] = str(Path("home").resolve())
        nodes = create_organization("alpha", 3, STORAGE_TABLE + create_archive_table("archive"))
        run_cli("realm", "create", "project", "-c", "alpha")
        if not run_trial(nodes):
            post = run_cli("post", "project", "later", "-c", "alpha", "--retry-timeout", "45s", check=False)
            if post.returncode:
                read = run_cli("realm", "show", "project", "-c", "alpha", "--retry-timeout", "3s", check=False)
                flags = [node.get_operator_json("/status")["consensus"]["needs_forced_recovery"] for node in nodes]
                return False, (
                    f"in trial {trial_count}, after 60 s with all three nodes running, a post: {summarize_result(post)}; "
                    f"a read: status {read.returncode}; needs_forced_recovery: {flags}"
                )
        for node in nodes:
            node.kill_server()
        shutil.rmtree(Path.cwd())
    return True, f"a post committed in all {trial_count} trials"


run_case(run_scenario, "the station takes a post within 60 s of the lost node's restart")
