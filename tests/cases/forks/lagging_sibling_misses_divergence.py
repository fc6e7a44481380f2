"""A node that gets replaced commits from its sibling after the proof of the fork must report the realm as diverged.

Promise: B-4, B-7. In the control the node has those commits before the proof arrives.
"""

from harness import IS_CONTROL, Organization, run_case, start_servers
from harness.scenarios.abandoned_commits import replace_commits, wait_for_divergence


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    realm, lagging_node = replace_commits(alpha, beta, has_lagging_node=not IS_CONTROL)
    late_node = lagging_node or beta.nodes[-1]
    holders = [node for node in beta.nodes if node is not late_node]
    start_servers(holders)
    for node in holders:
        wait_for_divergence(realm, node, "the divergence")
    start_servers([late_node])
    is_diverged = wait_for_divergence(realm, late_node)
    return is_diverged, f"diverged: {is_diverged}"


run_case(run_scenario, "every node reports the divergence")
