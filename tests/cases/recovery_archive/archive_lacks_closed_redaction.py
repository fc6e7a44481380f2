"""A restored station serves a closed realm's redacted message again, although its archive had erased the body.

Promise OPS-17: after a recovery from a backup of any age, erased bodies stay erased. The realm has no member elsewhere,
and the backup precedes the redaction. `--control` leaves the realm open, so that the redaction is an archived commit.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

MARKER = "REDACTED-AFTER-THE-BACKUP"
STORAGE_TABLE = '[storage]\nmin_local_history = "1s"\n'


def run_scenario():
    (station,) = create_organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive"))
    realm = create_realm("project", "alpha")
    post_id = run_json("post", realm, MARKER)["event_id"]
    if not IS_CONTROL:
        run_cli("realm", "close", realm)
    station.run_command("station", "backup", "alpha.backup")
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    run_cli("message", "redact", realm, post_id)
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "redacted", 10, "the station applies the redaction")
    wait_until(lambda: not find_files_with("archive", MARKER), 40, "the archive erases the body")
    # Two more archive intervals.
    time.sleep(4)

    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "redacted", 15, interval_seconds=1)
    status = read_body_status(realm, post_id, "alpha")
    return status == "redacted", (
        f"body_status is {status}; {len(find_files_with('archive', MARKER))} archive objects hold the text; "
        f"recover: {summarize_result(recovery)}"
    )


run_case(run_scenario, "body_status is redacted within 15 s of the recovery")
