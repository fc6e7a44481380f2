"""On a lagging mirror, `open_circle` and `openCircle` say that a committed circle does not exist.

Promise: reads.md, "Acting on a read". The station is down. In the control the node has the circle.
"""

from harness.scenarios.circle_lookups import list_lookup_codes
from harness.variants.clients import *

EXPECTED = "neither SDK fails with not_found"


def run_scenario():
    (alpha,) = create_organization("alpha")
    (beta,) = create_organization("beta", has_peer_proxies=True)
    create_shared_realm("project")
    if not IS_CONTROL:
        partitioned_nodes.append(beta)
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("invite", get_person_reference("beta"), "project/tasks", "-c", "alpha")
    if IS_CONTROL:
        wait_until(lambda: run_cli("events", "project/tasks", "-c", "beta", check=False).returncode == 0, "the circle")
    alpha.process.kill()
    codes = list_lookup_codes(beta, "project/tasks")
    return "not_found" not in codes, codes


run_case(run_scenario, EXPECTED)
