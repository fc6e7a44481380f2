"""An archive round during a recovery lacks the commits that return later, so a full member must not drop them for it.

Promise: OPS-6. The member is down during the recovery, and returns a post while the store fails. Later posts then
fill the member. In the control a round follows the return.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    find_files_with,
    get_doctor_line,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    wait_for_head,
    wait_for_manifest,
    wait_until,
)

STATION_TABLES = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "RETURNED-BY-THE-MEMBER"


def unmount_archive(node):
    failure_count = node.read_log().count("archiving failed")
    Path("archive").rename("unmounted")
    wait_until(lambda: node.read_log().count("archiving failed") > failure_count, 60, "a failed round")


def mount_archive(node):
    Path("unmounted").rename("archive")
    wait_until(lambda: "volumes hold" in (get_doctor_line(node, "archive") or ""), 60, "a successful round")


def run_scenario():
    alpha = Organization("alpha", tables=STATION_TABLES)
    (station,), (member,) = alpha.nodes, Organization("beta", tables=MEMBER_TABLE).nodes
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, "ARCHIVED", "-c", "alpha")
    wait_for_manifest("ARCHIVED")
    station.run_command("station", "backup", "alpha.backup")
    unmount_archive(station)
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    post_filler(realm, "alpha", 4 << 20)
    wait_for_head(realm, station, member)
    member.stop_server()
    alpha.restore_backup("alpha.backup")
    Path("unmounted").rename("archive")
    alpha.recover_station("--wait", 2, "--skip-unreachable", check=False)
    unmount_archive(station)
    mount_archive(station)
    unmount_archive(station)
    member.start_server()
    retry_cli("post", realm, "after the recovery", "-c", "alpha", timeout_seconds=90)
    if IS_CONTROL:
        mount_archive(station)
        wait_for_manifest(MARKER)
        unmount_archive(station)
    post_filler(realm, "alpha", 34 << 20)
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 20, interval_seconds=1)

    alpha.restore_backup("alpha.backup")
    Path("unmounted").rename("archive")
    recovery = alpha.recover_station("--wait", 10, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"{is_dropped=}; recover: {summarize_result(recovery, 400)}; {status}"


run_case(run_scenario, "the post that the first recovery returned comes back")
