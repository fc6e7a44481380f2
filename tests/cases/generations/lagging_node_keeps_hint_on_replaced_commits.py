"""A node that gets replaced commits from its siblings must not give them the cursors of the station's new commits.

Promise: B-3, and no token of a lost history names another event. The node lags and runs alone when a client shows it a
cursor of the new generation, so it asks the station for that generation. In the control no client does.
"""

from harness import IS_CONTROL, Organization, run_case, run_cli, start_servers, wait_for_head
from harness.scenarios.abandoned_commits import map_cursors, replace_commits


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    realm, lagging_node = replace_commits(alpha, beta, has_lagging_node=True)
    holders = [node for node in beta.nodes if node is not lagging_node]
    station_ids = map_cursors(realm, "alpha")
    start_servers([lagging_node])
    for _ in range(0 if IS_CONTROL else 3):
        options = ["--after", list(station_ids)[-1], "--retry-timeout", "2s", "--endpoint", lagging_node.url]
        run_cli("events", realm, *options, "-c", "beta", check=False)
    alpha.stop_servers()
    start_servers(holders)
    for node in holders:
        node.wait_until_ready(60)
    wait_for_head(realm, holders[0], lagging_node)
    member_ids = map_cursors(realm, "beta", "--endpoint", lagging_node.url)
    cursors = [cursor for cursor, id in member_ids.items() if station_ids.get(cursor, id) != id]
    return not cursors, f"cursors that name two events: {cursors}"


run_case(run_scenario, "no cursor names two events")
