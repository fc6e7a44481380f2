"""A follower of 0.3.0 that has lost its disk cannot read the snapshot of an upgraded leader, and never rejoins.

Promises: OPS-1, CORE-7. The control upgrades that follower too.
"""

import shutil

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    post_filler,
    retry_cli,
    run_case,
    run_json,
    wait_until,
)

TABLES = "[storage]\ncheckpoint_interval_seconds = 1\n"


def run_scenario():
    follower, *others = create_organization("alpha", 3, TABLES, binary=BINARY_0_3_0)
    realm, closed_realm = create_realm("project", "alpha"), create_realm("closed", "alpha")
    for node in others:
        node.binary = BINARY
        node.restart_server()
    follower.kill_server()
    shutil.rmtree(follower.data_directory)
    leader = find_leader(others)
    retry_cli("realm", "close", closed_realm, "-c", "alpha")
    post_filler(realm, "alpha", 2 << 20)
    index = leader.get_replica_status()["applied_index"]
    wait_until(lambda: all(node.get_replica_status()["checkpoint_index"] >= index for node in others), 60, "checkpoint")

    def count_snapshots():
        return sum(node.read_log().count("sending a snapshot") for node in others)

    previous_count = count_snapshots()
    follower.binary = BINARY if IS_CONTROL else BINARY_0_3_0
    follower.start_server()
    wait_until(lambda: count_snapshots() > previous_count, 60, "the leader sends a snapshot")
    if follower.wait_until_ready(60, check=False).returncode:
        return False, f"the follower is not ready after {count_snapshots() - previous_count} snapshots"
    options = ["-c", "alpha", "--endpoint", follower.url]
    views = [run_json("realm", "show", item, *options) for item in (realm, closed_realm)]
    closed_flags = [view["settings"]["closed"] for view in views]
    return closed_flags == [False, True], f"{closed_flags=}"


run_case(run_scenario, "the follower installs the snapshot, and serves the open and the closed realm")
