"""A full former station deletes its messages after the new station has expired them and turned its retention off.

AUTH-12 (members keep their copies). The former station has no retention and no space for a second copy.
`--control` leaves space for the second copy.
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

MARKER = "KEPT-MARKER"
BUDGET_BYTES = 64 << 20
RETENTION_TABLE = '[storage]\nmessage_retention = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (former,) = create_organization("alpha", tables='[storage]\ndisk_budget = "64 MiB"\n')
    (target,) = create_organization("beta", tables=RETENTION_TABLE)
    realm = create_realm("project", "alpha", "beta")
    post_filler(realm, "alpha", int(BUDGET_BYTES * (0.1 if IS_CONTROL else 0.82)), line_bytes=262144)
    old_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, old_id, "beta") == "gone", 120, "the expiry at beta")
    transfer_realm(realm, target, "alpha", "--shorten-retention")
    wait_until(lambda: not find_files_with(target.directory, MARKER), 120, "the erasure at beta")
    target.restart_server("[storage]\n")
    new_id = run_json("post", realm, "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]

    def has_fetched_realm():
        is_governed = any(copy["is_governed"] for copy in former.get_disk_usage()["realms"])
        return not is_governed and read_body_status(realm, new_id, "alpha") == "available"

    if not wait_until(has_fetched_realm, 30):
        former.restart_server('[storage]\ndisk_budget = "256 MiB"\n')
    wait_until(has_fetched_realm, 120, "alpha's mirror")
    has_passed = wait_until(lambda: read_body_status(realm, old_id, "alpha") == "available", 15)
    return has_passed, f"the message is {read_body_status(realm, old_id, 'alpha')} at alpha"


run_case(run_scenario, "the former station, which has no retention, still serves its message")
