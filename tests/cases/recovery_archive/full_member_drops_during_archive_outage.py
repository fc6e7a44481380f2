"""A full member must keep the commits that their station cannot archive during an outage of its store.

Promise: OPS-6 (`recover` returns what the peers hold). The station is lost during the outage. In the control the store
returns instead, and the member must then follow the realm, which is larger than its budget.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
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
    wait_for_manifest,
    wait_until,
)

STATION_TABLES = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "DURING-THE-OUTAGE"


def run_scenario():
    (station,) = create_organization("alpha", tables=STATION_TABLES)
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, "ARCHIVED", "-c", "alpha")
    wait_for_manifest("ARCHIVED")
    station.run_command("station", "backup", "alpha.backup")
    Path("archive").rename("unmounted")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 60 << 20)
    is_dropped = bool(wait_until(lambda: not find_files_with(member.data_directory, MARKER), 20))
    if IS_CONTROL:
        Path("unmounted").rename("archive")
        event_id = run_json("post", realm, "after the outage", "-c", "alpha")["event_id"]
        return wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 90), "the member is behind"

    restore_backup(station, "alpha.backup")
    Path("unmounted").rename("archive")
    recovery = recover_station(station, "alpha", "--wait", 60, check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return not is_dropped and body_status == "available", (
        f"the member dropped the post: {is_dropped}; recover: {summarize_result(recovery)}; the post is {body_status}"
    )


run_case(run_scenario, "the commits that the member had verified come back")
