"""A transfer drops old messages of a private circle during the former station's first period of retention.

Promise: a message expires a period after the later of its commit and the start of retention, and a transfer does not
change that. The new station has no retention. The control has none at either station.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    transfer_realm,
    wait_until,
)
from harness.organizations import get_person_reference

RETENTION_SECONDS = 30


def run_scenario():
    (former_node,), (new_node,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    event_id = run_json("post", f"{realm}/private", "an old message", "-c", "alpha")["event_id"]
    time.sleep(RETENTION_SECONDS + 2)
    start_time = time.monotonic()
    former_node.restart_server("" if IS_CONTROL else f'[storage]\nmessage_retention = "{RETENTION_SECONDS}s"\n')
    retry_cli("post", realm, "under retention", "-c", "beta")
    assert read_body_status(realm, event_id, "alpha") == "available"
    transfer_realm(realm, new_node, "alpha")
    retry_cli("invite", get_person_reference("beta"), f"{realm}/private", "-c", "alpha")
    assert time.monotonic() - start_time < RETENTION_SECONDS
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 5)
    return "available", read_body_status(realm, event_id, "beta")


run_comparison_case(run_scenario)
