"""A backup with `--skip-scrub` can be damaged, so a full member must not drop commits for it.

Promise: OPS-6. The station has no archive. The control takes no second backup.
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
MARKER = "AFTER-THE-BACKUP"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    station.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 8 << 20)
    if not IS_CONTROL:
        station.run_command("station", "backup", "unscrubbed.backup", "--skip-scrub")
    post_filler(realm, "alpha", 42 << 20)
    wait_until(lambda: "has used its share" in member.read_log(), 60, "the pause")

    is_kept = bool(find_files_with(member.data_directory, MARKER))
    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha", "--wait", 30, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return status == "available", f"the member keeps it: {is_kept}; recover: {summarize_result(recovery)}; {status}"


run_case(run_scenario, "the post after the last scrubbed backup comes back")
