"""A member has dropped archived history, and one of its nodes gets a new disk while the realm's station is lost.

That node must report without its siblings' commits, since only the recovering station can supply the dropped ones.
In the control the member has no disk budget, and drops nothing.
"""

import shutil

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    find_files_with,
    find_leader,
    post_filler,
    post_message,
    run_case,
    summarize_result,
    wait_for_head,
    wait_until,
)

MARKER = "DROPPED-MESSAGE-MARKER"
STATION_TABLE = '[storage]\nmin_local_history = "2s"\n'
MEMBER_TABLE = "" if IS_CONTROL else '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'


def run_scenario():
    alpha = Organization("alpha", tables=STATION_TABLE + create_archive_table("archive"))
    beta = Organization("beta", 3, tables=MEMBER_TABLE)
    (station,), realm = alpha.nodes, create_realm("project", "alpha", "beta")
    post_message(realm, MARKER)
    post_filler(realm, "alpha", 26 << 20)
    wait_for_head(realm, station, *beta.nodes)
    if not IS_CONTROL:
        has_marker = lambda: any(find_files_with(node.data_directory, MARKER) for node in beta.nodes)
        wait_until(lambda: not has_marker(), 60, "every node of the member drops the post")
    station.run_command("station", "backup", "alpha.backup")
    station.kill_server()

    leader = find_leader(beta.nodes)
    follower = next(node for node in beta.nodes if node is not leader)
    follower.kill_server()
    shutil.rmtree(follower.data_directory)
    follower.start_server()
    follower.wait_until_ready()

    alpha.restore_backup("alpha.backup")
    recovery = alpha.recover_station("--wait", 30, check=False)
    return recovery.returncode == 0, f"station recover: {summarize_result(recovery)}"


run_case(run_scenario, "station recover exits with 0, since every node runs and the backup has every commit")
