"""During a rolling upgrade, `station backup` at an upgraded follower must not wait for a leader of 6391ee76 to time out.

Promises: UPG-1, OPS-5. The control takes the backup while the upgraded node leads.
"""

from harness import BINARY, BINARY_6391EE76, IS_CONTROL, Organization, make_leader, run_case, summarize_result


def run_scenario():
    released_node, _, upgraded_node = nodes = Organization("alpha", 3, binary=BINARY_6391EE76).nodes
    upgraded_node.binary = BINARY
    upgraded_node.restart_server()
    make_leader(nodes, upgraded_node if IS_CONTROL else released_node)
    result = upgraded_node.run_command("station", "backup", "station.backup")
    return "has not recorded this backup" not in result.stderr, summarize_result(result)


run_case(run_scenario, "the station records the backup")
