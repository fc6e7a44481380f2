"""A transfer restarts the age of the messages that both stations hold, so they stay readable past their retention.

Both organizations have held the post since its commit. `--control` omits the transfer.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
)

RETENTION_SECONDS = 60
TABLE = f'[storage]\nmessage_retention = "{RETENTION_SECONDS}s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    create_organization("alpha", tables=TABLE)
    (target,) = create_organization("beta", tables=TABLE)
    realm = create_realm("project", "alpha", "beta")
    post_id = run_json("post", realm, "expires", "-c", "beta")["event_id"]
    post_time = time.monotonic()
    time.sleep(0.8 * RETENTION_SECONDS)
    if not IS_CONTROL:
        transfer_realm(realm, target, "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    # The bound: the period, a tenth of it and three maintenance passes of 10 s.
    time.sleep(max(0, post_time + 1.1 * RETENTION_SECONDS + 30 - time.monotonic()))
    statuses = {name: read_body_status(realm, post_id, name) for name in ("alpha", "beta")}
    return set(statuses.values()) == {"gone"}, f"at age {time.monotonic() - post_time:.0f} s: {statuses}"


run_case(run_scenario, "the post is gone in both organizations")
