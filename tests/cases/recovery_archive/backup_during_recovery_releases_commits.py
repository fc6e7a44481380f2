"""A backup of a realm that is closed by a recovery lacks its lost commits, so a full member must not drop them for it.

Promise: OPS-6. The station has no archive. The member is down during the first recovery, and returns the commits after
the second backup. In the control that backup follows their return.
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
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    wait_for_head,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "AFTER-THE-FIRST-BACKUP"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    station.run_command("station", "backup", "first.backup")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    post_filler(realm, "alpha", 4 << 20)
    wait_for_head(realm, station, member)
    member.stop_server()
    restore_backup(station, "first.backup")
    recover_station(station, "alpha", "--wait", 2, "--skip-unreachable", check=False)
    if not IS_CONTROL:
        station.run_command("station", "backup", "second.backup")
    member.start_server()
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 60, "the station has the post again")
    if IS_CONTROL:
        station.run_command("station", "backup", "second.backup")
    post_filler(realm, "alpha", 50 << 20)
    wait_until(lambda: "has used its share" in member.read_log(), 60, "the pause")

    is_kept = bool(find_files_with(member.data_directory, MARKER))
    restore_backup(station, "second.backup")
    recovery = recover_station(station, "alpha", "--wait", 30, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"the member keeps it: {is_kept}; recover: {summarize_result(recovery)}; {status}"


run_case(run_scenario, "the post that the first recovery returned comes back")
