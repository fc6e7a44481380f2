"""A member of e6fd68b1 that holds replaced commits must not give them the cursors of the commits that replaced them.

Promise: B-3, and no token of a lost history names another event. In the control the station is down when it starts.
"""

from harness import BINARY_0_3_0, IS_CONTROL, Organization, run_case, wait_until
from harness.scenarios.abandoned_commits import map_cursors, replace_commits


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", binary=BINARY_0_3_0)
    realm, _ = replace_commits(alpha, beta)
    station_ids = map_cursors(realm, "alpha")
    if IS_CONTROL:
        alpha.stop_servers()
    beta.start_servers()

    def list_reused_cursors():
        return [cursor for cursor, id in map_cursors(realm, "beta").items() if station_ids.get(cursor, id) != id]

    cursors = wait_until(list_reused_cursors, 60, interval_seconds=1)
    return not cursors, f"cursors that name two events: {cursors}"


run_case(run_scenario, "no cursor names two events")
