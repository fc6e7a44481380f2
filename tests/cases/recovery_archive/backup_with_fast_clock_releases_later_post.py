"""A post after the station's last backup must survive its restore, also if the clock was ahead during an earlier one.

Promise: OPS-6. The station has no archive, and the member is full. The control keeps the clock right.
"""

import time

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    enable_faketime,
    find_files_with,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    set_clock_offset,
    summarize_result,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "AFTER-THE-BACKUP"


def take_backup_with_offset(node, offset_seconds):
    """Shift the node's clock, and return the path of the first backup that has the shifted time."""
    set_clock_offset(node, f"+{offset_seconds}")

    def take_backup():
        path = f"{time.monotonic_ns()}.backup"
        time_ms = run_json("station", "backup", path, "--config", node.directory)["time"]
        return abs(time_ms / 1000 - time.time() - offset_seconds) < 600 and path

    return wait_until(take_backup, 30, f"a backup with {offset_seconds=}")


def run_scenario():
    alpha = Organization("alpha", prepare_node=enable_faketime)
    (station,), (member,) = alpha.nodes, Organization("beta", tables=MEMBER_TABLE).nodes
    realm = create_realm("project", "alpha", "beta")

    take_backup_with_offset(station, 0 if IS_CONTROL else 3600)
    backup_path = take_backup_with_offset(station, 0)
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 34 << 20)
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 20, interval_seconds=1)

    alpha.restore_backup(backup_path)
    recovery = alpha.recover_station("--wait", 10, check=False)
    status = read_body_status(realm, event_id, "alpha")
    actual = f"{is_dropped=}; recover: {summarize_result(recovery, 400)}; {status}"
    return status == "available", actual


run_case(run_scenario, "the confirmed post comes back")
