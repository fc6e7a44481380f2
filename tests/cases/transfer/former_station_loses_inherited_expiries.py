"""A former station without retention loses its old messages, because the new one erases them before they are fetched.

AUTH-12 (members keep their copies), OPS-9. The former station has no room for a second copy, and must not delete the realm
to fetch it again: its messages are past the new station's `message_retention`. Its operator raises the budget.
`--control` leaves room for the second copy.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

BUDGET_BYTES = 64 << 20
RETENTION_SECONDS = 75
RETENTION_TABLE = f'[storage]\nmessage_retention = "{RETENTION_SECONDS}s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "KEPT-MARKER"


def run_scenario():
    (former,) = create_organization("alpha", tables='[storage]\ndisk_budget = "64 MiB"\n')
    (target,) = create_organization("beta", tables=RETENTION_TABLE)
    realm = create_realm("project", "alpha", "beta")
    post_filler(realm, "alpha", int(BUDGET_BYTES * (0.1 if IS_CONTROL else 0.82)), line_bytes=262144)
    old_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, old_id, "beta") == "gone", 150, "the expiry in beta's mirror", 2)
    assert read_body_status(realm, old_id, "alpha") == "available"
    transfer_realm(realm, target, "alpha", "--shorten-retention")
    new_id = run_json("post", realm, "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]

    def has_fetched_realm():
        is_governed = any(copy["is_governed"] for copy in former.get_disk_usage()["realms"])
        return not is_governed and read_body_status(realm, new_id, "alpha") == "available"

    if not wait_until(has_fetched_realm, 45):
        assert read_body_status(realm, old_id, "alpha") != "gone"
        former.restart_server('[storage]\ndisk_budget = "256 MiB"\n')
    wait_until(has_fetched_realm, 75, "alpha's mirror")
    wait_until(lambda: read_body_status(realm, old_id, "alpha") == "available", 15)
    status, paths = read_body_status(realm, old_id, "alpha"), find_files_with(".", MARKER)
    return status == "available", f"{status=}; {paths=}"


run_case(run_scenario, "the former station, which has no retention, still serves its message")
