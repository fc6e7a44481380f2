"""A follower must report a realm as diverged if it has learned of the station's next key before the proof of the fork.

Promise: B-4, B-7. The follower is down while its siblings store the proof. They are down while it learns of the rotation,
and the station is down when they return. The control leaves out the rotation.
"""

import json

from harness import IS_CONTROL, Organization, run_case, start_servers, stop_servers, wait_until
from harness.scenarios.abandoned_commits import replace_commits, wait_for_divergence


def read_key_epoch(node):
    organizations = json.loads(node.retry_command("consortium", "list", "--json").stdout)
    return next(organization["key_epoch"] for organization in organizations if organization["name"] == "alpha")


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    realm, _ = replace_commits(alpha, beta)
    *holders, late_node = beta.nodes
    start_servers(holders)
    for node in holders:
        wait_for_divergence(realm, node, "the divergence")
    stop_servers(holders)
    if not IS_CONTROL:
        alpha.rotate_station_key()
    start_servers([late_node])
    key_epoch = read_key_epoch(alpha.nodes[0])
    wait_until(lambda: read_key_epoch(late_node) == key_epoch, 90, "the station's key at the follower")
    alpha.stop_servers()
    start_servers(holders)
    is_diverged = wait_for_divergence(realm, late_node)
    return is_diverged, f"diverged: {is_diverged}"


run_case(run_scenario, "every node reports the divergence")
