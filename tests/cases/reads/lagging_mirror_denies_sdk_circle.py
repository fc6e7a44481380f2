"""On a lagging mirror, `open_circle` and `openCircle` say that a committed circle does not exist.

Promise: reads.md, "Acting on a read". The station is down. In the control the node has the circle.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    get_person_reference,
    partitioned_nodes,
    run_case,
    run_cli,
    start_peer_proxy,
    wait_until,
)
from harness.scenarios.circle_lookups import list_lookup_codes

EXPECTED = "neither SDK fails with not_found"


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", prepare_node=start_peer_proxy, worker_threads=None)
    create_shared_realm("project")
    if not IS_CONTROL:
        partitioned_nodes.append(beta)
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("invite", get_person_reference("beta"), "project/tasks", "-c", "alpha")
    if IS_CONTROL:
        wait_until(
            lambda: run_cli("events", "project/tasks", "-c", "beta", check=False).returncode == 0,
            30,
            "the circle",
            interval_seconds=0.1,
        )
    alpha.process.kill()
    codes = list_lookup_codes(beta, "project/tasks")
    return "not_found" not in codes, codes


run_case(run_scenario, EXPECTED)
