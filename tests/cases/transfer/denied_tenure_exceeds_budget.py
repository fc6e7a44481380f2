"""A new member must be able to mirror a realm whose tenure at a denied former station exceeds its disk budget.

Promise: FED-1, OPS-9. The control denies nothing.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    _, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta")
    denied_station = run_json("realm", "show", realm, "-c", "alpha")["head"]["station"]
    policy_table = "" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_stations = ["{denied_station}"]\n'
    gamma = Organization("gamma", tables=MEMBER_TABLE + policy_table)
    post_filler(realm, "alpha", 26 << 20)
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("invite", gamma.person_reference, realm, "-c", "alpha")
    event_id = run_json("post", realm, "after the transfer", "-c", "beta")["event_id"]
    read_status = lambda: read_body_status(realm, event_id, "gamma")
    return wait_until(lambda: read_status() == "available", 40, interval_seconds=2), f"the read gives {read_status()}"


run_case(run_scenario, "the new member serves the last post")
