"""A transferred message stays in the files of the new station's nodes past its retention.

AUTH-12. The nodes are killed between the transfer and the expiry. A younger message must stay, and no scrub may take
the erasure for damage. `--control` omits the transfer.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
)

RETENTION_SECONDS = 120
TABLE = f'[storage]\nmessage_retention = "{RETENTION_SECONDS}s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "EXPIRING-MARKER"


def run_scenario():
    (former,) = create_organization("alpha", tables=TABLE)
    nodes = create_organization("beta", 3, TABLE)
    realm = create_realm("project", "alpha", "beta")
    old_id = run_json("post", realm, MARKER, "-c", "beta")["event_id"]
    post_time = time.monotonic()
    time.sleep(0.6 * RETENTION_SECONDS)
    new_id = run_json("post", realm, "a younger message", "-c", "beta")["event_id"]
    if not IS_CONTROL:
        transfer_realm(realm, nodes[0], "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    time.sleep(35)
    for node in [former, *nodes]:
        node.kill_server()
        node.start_server()

    # The bound: the period, a tenth of it and three maintenance passes of 10 s.
    time.sleep(max(0, post_time + 1.1 * RETENTION_SECONDS + 30 - time.monotonic()))
    statuses = [read_body_status(realm, event_id, name) for name in ("alpha", "beta") for event_id in (old_id, new_id)]
    paths = find_files_with(".", MARKER)
    errors = []
    for node in [former, *nodes]:
        node.run_command("doctor", "--scrub", check=False)
        errors += node.get_operator_json("/scrub")["errors"]
    return statuses == ["gone", "available"] * 2 and not paths and not errors, f"{statuses=}; {paths=}; {errors=}"


run_case(run_scenario, "only the old message is gone, from all files, and every scrub passes")
