"""A member that holds replaced commits must not give them the cursors of the commits that have replaced them.

Promise: B-3, and no token of a lost history names another event. A node asks the station for the generation when it
starts. In the control the station is down by then.
"""

from harness import IS_CONTROL, Organization, run_case, wait_until
from harness.scenarios.abandoned_commits import map_cursors, replace_commits, wait_for_divergence


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm, _ = replace_commits(alpha, beta)
    station_ids = map_cursors(realm, "alpha")
    if IS_CONTROL:
        alpha.stop_servers()
    beta.start_servers()
    if not IS_CONTROL:
        wait_for_divergence(realm, beta.nodes[0], "the divergence")

    def list_reused_cursors():
        return [cursor for cursor, id in map_cursors(realm, "beta").items() if station_ids.get(cursor, id) != id]

    cursors = wait_until(list_reused_cursors, 5)
    return not cursors, f"cursors that name two events: {cursors}"


run_case(run_scenario, "no cursor names two events")
