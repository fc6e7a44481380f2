"""A member drops the last copy of commits that it knows a recovering station lacks.

Alpha is restored from a backup, and its recovery waits for its archive, which is offline for a while. It has told beta's
gateway that it lacks the later commits, so that node keeps them. Beta's followers are not told, and drop them as another
realm fills the budget. After a rolling restart of beta the former gateway is a follower and drops them too.

With --control beta's nodes are not restarted.
"""

import glob
import os
import shutil
import time

from harness import (
    IS_CONTROL,
    count_body_statuses,
    create_archive_table,
    create_organization,
    find_files_with,
    find_leader,
    invite_person,
    post_filler,
    post_lines,
    recover_station,
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "AFTER-THE-BACKUP"


def run_scenario():
    (station,) = create_organization("alpha", 1, create_archive_table("archive", "10m"))
    members = create_organization("beta", 3, MEMBER_TABLE)
    create_organization("gamma")
    for realm, owner in (("project", "alpha"), ("busy", "gamma")):
        run_cli("realm", "create", realm, "-c", owner)
        invite_person("beta", realm, owner)
    station.run_command("station", "backup", "alpha.backup")
    post_lines("project", "alpha", [f"{MARKER}-{index}" for index in range(20)])
    post_filler("project", "alpha", 2 << 20)
    run_cli("post", "project", "last", "-c", "beta")
    expected_statuses = count_body_statuses("project", "alpha")

    def list_holders():
        return [str(node.directory) for node in members if find_files_with(node.directory / "data", MARKER)]

    def fill_budget(max_holder_count):
        for _ in range(45):
            if len(list_holders()) <= max_holder_count:
                break
            post_filler("busy", "gamma", 1 << 20)
            time.sleep(0.4)

    wait_until(lambda: len(list_holders()) == 3, 20, "all nodes of beta hold the posts")

    station.kill_server()
    shutil.rmtree(station.directory / "data")
    station.run_command("station", "restore", "alpha.backup")
    os.rename("archive", "archive-offline")
    station.start_server()
    time.sleep(4)
    if recover_station(station, "alpha", "--wait", 5, check=False).returncode == 0:
        raise RuntimeError("expected the recovery to wait for the archive")
    fill_budget(1)
    holders_before, gateway = list_holders(), find_leader(members)
    if not IS_CONTROL:
        for node in sorted(members, key=lambda node: node is gateway):
            node.restart_server()
    fill_budget(0)
    holders_after = list_holders()

    os.rename("archive-offline", "archive")
    recovery = run_recovery(station, glob.glob("key-*.json")[0], "--wait", 30, check=False)
    statuses = count_body_statuses("project", "alpha")
    post = run_cli("post", "project", "after the recovery", "-c", "alpha", "--retry-timeout", "5s", check=False)
    return statuses == expected_statuses and post.returncode == 0, (
        f"with the gateway {gateway.directory}, {holders_before} held the posts, and later {holders_after}; station recover: "
        f"{summarize_result(recovery)}; a read at the station: {statuses}; a new post: status {post.returncode}"
    )


run_case(run_scenario, "the commits that beta held when the recovery began come back, and the realm takes a post")
