"""A lookup by name takes a circle whose name the node is still fetching for an absent one.

Promise: reads.md, "Refusals and lists". The link stalls between the commit that adds the person and the body that
holds the name. In the control it stays up.
"""

import json

from harness import (
    IS_CONTROL,
    DelayedLink,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_cli,
    run_comparison_case,
    wait_until,
)
from harness.scenarios.circle_lookups import list_lookup_codes

LINK_DELAY_SECONDS = 0.5


def run_scenario():
    link = DelayedLink(LINK_DELAY_SECONDS)
    (alpha,), (beta,) = (create_organization(name, prepare_node=link.add_node) for name in ("alpha", "beta"))
    realm = create_shared_realm("project")
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    link.is_up.clear()
    run_cli("invite", get_person_reference("beta"), "project/tasks", "-c", "alpha")
    path = f"/realms/{realm}/head"
    head = alpha.get_operator_json(path)
    if not IS_CONTROL:
        link.should_stop = lambda: beta.get_operator_json(path) == head
    link.is_up.set()
    wait_until(lambda: beta.get_operator_json(path) == head, 60, "the invitation")
    result = run_cli("member", "list", "project/tasks", "-c", "beta", "--json", "--retry-timeout", "1s", check=False)
    code = json.loads(result.stderr)["error"]["code"] if result.returncode else "success"
    return ["success" if IS_CONTROL else "replica_behind"] * 3, [code, *list_lookup_codes(beta, "project/tasks")]


run_comparison_case(run_scenario)
