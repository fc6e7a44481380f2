"""After an acceptance, no node of the organization may admit the person's writes to the old realm.

docs/successors.md: "Their organization refuses their writes to the old realm". One node still runs 6391ee76, which knows
no successors, so the acceptance must fail with `upgrade_required`. The control upgrades that node too.
"""

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    make_leader,
    run_case,
    run_json,
    wait_for_head,
)
from harness.scenarios.lost_station import read_error_code


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3, binary=BINARY_6391EE76)
    last_node = beta.nodes[2]
    for node in beta.nodes if IS_CONTROL else beta.nodes[:2]:
        node.binary = BINARY
        node.restart_server()
    realm = create_realm("project", "alpha", "beta")
    successor = run_json("realm", "continue", "project", "--force", "-c", "alpha")["realm"]
    wait_for_head(successor, alpha.nodes[0], *beta.nodes)

    code = read_error_code("realm", "accept", successor, "-c", "beta", "--endpoint", beta.nodes[0].url)
    if code:
        return code == "upgrade_required", f"the acceptance fails with {code}"
    make_leader(beta.nodes, last_node)
    codes = [read_error_code("post", realm, "late", "-c", "beta", "--endpoint", node.url) for node in beta.nodes]
    return codes == ["forbidden"] * 3, f"the acceptance succeeds, and posts to the old realm get {codes}"


run_case(run_scenario, "the acceptance is refused, or every node refuses posts to the old realm")
