"""A follower that gets the proof of a fork after the station's next key rotation must report the realm as diverged.

Promise: B-4, B-7. The follower is down while its siblings store the proof. `--control` leaves out the rotation.
"""

from harness import IS_CONTROL, Organization, run_case, start_servers
from harness.scenarios.abandoned_commits import replace_commits, wait_for_divergence


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    realm, _ = replace_commits(alpha, beta)
    *holders, late_node = beta.nodes
    start_servers(holders)
    for node in holders:
        wait_for_divergence(realm, node, "the divergence")
    if not IS_CONTROL:
        alpha.rotate_station_key()
    start_servers([late_node])
    is_diverged = wait_for_divergence(realm, late_node)
    return is_diverged, f"diverged: {is_diverged}"


run_case(run_scenario, "every node reports the divergence")
