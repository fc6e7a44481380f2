"""Every node must serve a refused realm once it is transferred from a denied station to an allowed one.

Promises: OPS-9, FED-1. The realm has no commit after its transfer. The control has one.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    read_body_status,
    retry_cli,
    run_comparison_case,
    run_json,
    transfer_realm,
    wait_for_head,
    wait_until,
)


def run_scenario():
    alpha, beta, gamma = Organization("alpha"), Organization("beta"), Organization("gamma", 3)
    realm = create_realm("project", "alpha", "beta", "gamma")
    former_station = run_json("realm", "show", realm, "-c", "gamma")["head"]["station"]
    wait_for_head(realm, alpha.nodes[0], *gamma.nodes)
    for node in gamma.nodes:
        node.restart_server(f'[federation.mirror_policy]\ndenied_stations = ["{former_station}"]\n')
    event_id = run_json("post", realm, "before the transfer", "-c", "alpha")["event_id"]
    transfer_realm(realm, beta.nodes[0], "alpha")
    if IS_CONTROL:
        retry_cli("post", realm, "after the transfer", "-c", "beta")
    read_statuses = lambda: [read_body_status(realm, event_id, "gamma", node) for node in gamma.nodes]
    expected = ["available"] * 3
    wait_until(lambda: read_statuses() == expected, 30, interval_seconds=1)
    return expected, read_statuses()


run_comparison_case(run_scenario)
