"""A full member must keep a post that the archive lacks, also if the clock was ahead during the last archive round.

Promise: OPS-6. The station is idle while its clock is an hour ahead, and its store fails before the correction. The
control keeps the clock right.
"""

import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    enable_faketime,
    find_files_with,
    get_doctor_line,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    set_clock_offset,
    summarize_result,
    wait_for_manifest,
    wait_until,
)

STATION_TABLES = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "AFTER-THE-ROUND"


def unmount_archive(node):
    failure_count = node.read_log().count("archiving failed")
    Path("archive").rename("unmounted")
    wait_until(lambda: node.read_log().count("archiving failed") > failure_count, 60, "a failed round")


def mount_archive(node):
    Path("unmounted").rename("archive")
    wait_until(lambda: "volumes hold" in (get_doctor_line(node, "archive") or ""), 60, "a successful round")


def shift_clock(node, offset_seconds):
    """Shift the node's clock, and return the path of the first backup that has the shifted time."""
    set_clock_offset(node, f"+{offset_seconds}")

    def take_backup():
        path = f"{time.monotonic_ns()}.backup"
        time_ms = run_json("station", "backup", path, "--config", node.directory)["time"]
        return abs(time_ms / 1000 - time.time() - offset_seconds) < 600 and path

    return wait_until(take_backup, 30, f"a backup with {offset_seconds=}")


def run_scenario():
    alpha = Organization("alpha", tables=STATION_TABLES, prepare_node=enable_faketime)
    (station,), (member,) = alpha.nodes, Organization("beta", tables=MEMBER_TABLE).nodes
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, "ARCHIVED", "-c", "alpha")
    wait_for_manifest("ARCHIVED")
    # The volume's round must end first, since its log entries would move station time to the shifted clock.
    unmount_archive(station)
    mount_archive(station)
    unmount_archive(station)
    shift_clock(station, 0 if IS_CONTROL else 3600)
    mount_archive(station)
    unmount_archive(station)
    backup_path = shift_clock(station, 0)
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 34 << 20)
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 20, interval_seconds=1)

    alpha.restore_backup(backup_path)
    Path("unmounted").rename("archive")
    recovery = alpha.recover_station("--wait", 10, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"{is_dropped=}; recover: {summarize_result(recovery, 400)}; {status}"


run_case(run_scenario, "the confirmed post comes back")
