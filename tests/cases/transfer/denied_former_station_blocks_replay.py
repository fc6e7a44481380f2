"""A node with a new disk must mirror a realm again whose former station is gone and in `denied_stations`.

Promises: OPS-9, CORE-7, FED-1. docs/reads.md recommends that denial for a station that is gone. The realm's present
station is allowed, and the node's siblings serve the realm. The control denies nothing.
"""

import shutil
import signal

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
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    event_id = run_json("post", realm, "latest", "-c", "beta")["event_id"]
    wait_for_head(realm, beta.nodes[0], *gamma.nodes)
    alpha.stop_servers(signal.SIGKILL)
    for node in gamma.nodes:
        node.restart_server(
            "" if IS_CONTROL else f'[federation.mirror_policy]\ndenied_stations = ["{former_station}"]\n'
        )

    replaced_node = gamma.nodes[2]
    replaced_node.stop_server()
    shutil.rmtree(replaced_node.data_directory)
    replaced_node.start_server()
    replaced_node.wait_until_ready()
    read_statuses = lambda: [read_body_status(realm, event_id, "gamma", node) for node in gamma.nodes]
    expected = ["available"] * 3
    wait_until(lambda: read_statuses() == expected, 30)
    return expected, read_statuses()


run_comparison_case(run_scenario)
