"""A confirmed post that a member has stored must survive the restore of a backup that is not the station's last.

Promise: OPS-6. The station has no archive, and the member is full. The control restores the last backup.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_json,
    summarize_result,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BETWEEN-THE-BACKUPS"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    station.run_command("station", "backup", "older.backup")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 34 << 20)
    station.run_command("station", "backup", "last.backup")
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 120, interval_seconds=1)

    restore_backup(station, "last.backup" if IS_CONTROL else "older.backup")
    recovery = recover_station(station, "alpha", "--wait", 30, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"{is_dropped=}; recover: {summarize_result(recovery)}; {status}"


run_case(run_scenario, "the post between the backups comes back")
