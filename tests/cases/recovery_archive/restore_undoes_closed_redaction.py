"""A restored station serves a closed realm's redacted message again, although a connected member holds the redaction.

`--control` leaves the realm open, so that the redaction is a commit.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    post_id = run_json("post", realm, "confidential", "-c", "alpha")["event_id"]
    if not IS_CONTROL:
        run_cli("realm", "close", realm, "-c", "alpha")
    station.run_command("station", "backup", "alpha.backup")
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "redacted", 30, "the member applies the redaction")

    restore_backup(station, "alpha.backup")
    recover_station(station, "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "redacted", 20, interval_seconds=1)
    statuses = {context: read_body_status(realm, post_id, context) for context in ("alpha", "beta")}
    return "available" not in statuses.values(), f"20 s after the recovery, body_status is {statuses}"


run_case(run_scenario, "the message stays redacted at the station and at the member")
