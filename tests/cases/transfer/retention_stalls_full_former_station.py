"""A full former station neither releases nor serves a realm that it has transferred to a station with retention.

It must not delete its copy before the mirror has it, and has no space for both. `--control` fills a tenth of the budget.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

BUDGET_BYTES = 64 << 20
TABLE = '[storage]\ndisk_budget = "64 MiB"\n'


def run_scenario():
    (former,) = create_organization("alpha", tables=TABLE)
    (target,) = create_organization("beta", tables='[storage]\nmessage_retention = "90d"\n')
    realm = create_realm("project", "alpha", "beta")
    first_id = run_json("post", realm, "before the transfer", "-c", "alpha")["event_id"]
    post_filler(realm, "alpha", int(BUDGET_BYTES * (0.1 if IS_CONTROL else 0.82)), line_bytes=262144)
    transfer_realm(realm, target, "alpha", "--shorten-retention")
    last_id = run_json("post", realm, "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]

    def read_outcome():
        is_governed = any(copy["is_governed"] for copy in former.get_disk_usage()["realms"])
        return is_governed, [read_body_status(realm, event_id, "alpha") for event_id in (first_id, last_id)]

    has_passed = wait_until(lambda: read_outcome() == (False, ["available"] * 2), 75)
    is_governed, statuses = read_outcome()
    return has_passed, f"alpha keeps its copy: {is_governed}; reads: {statuses}; {get_doctor_line(former, 'disk')}"


run_case(run_scenario, "within 75 s, the former station releases the realm and serves an old and a new post")
