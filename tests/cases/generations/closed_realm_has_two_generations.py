"""A station is recovered, its realm takes commits and is closed, and the station is recovered again without a loss.

No commit carries the second generation to the member. A cursor that one of the member's nodes has just given must work
at its other nodes and at the station. The control leaves out the second recovery.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_cli, run_comparison_case, wait_for_head


def read_events(realm, context, node, *options):
    return run_cli("events", realm, "--json", "-c", context, "--endpoint", node.url, *options, check=False)


def get_last_cursor(realm, context, node):
    result = retry_cli("events", realm, "--json", "-c", context, "--endpoint", node.url)
    return json.loads(result.stdout)["events"][-1]["cursor"]


def get_read_outcome(realm, context, node, cursor):
    result = read_events(realm, context, node, "--after", cursor)
    return json.loads(result.stderr)["error"]["code"] if result.returncode else "accepted"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 2)
    (station,), (first_node, second_node) = alpha.nodes, beta.nodes
    realm = create_realm("project", "alpha", "beta")
    station.run_command("station", "backup", "first.backup")
    # Without its log of heads, the station cannot prove that the realm has lost no commit.
    station.kill_server()
    (station.directory / "identity/heads.log").unlink()
    alpha.restore_backup("first.backup")
    alpha.recover_station()
    retry_cli("post", realm, "recovered", "-c", "alpha")
    run_cli("realm", "close", realm, "-c", "alpha")
    wait_for_head(realm, station, *beta.nodes)
    if not IS_CONTROL:
        station.run_command("station", "backup", "second.backup")
        alpha.restore_backup("second.backup")
        alpha.recover_station()

    outcomes = {"station": get_read_outcome(realm, "alpha", station, get_last_cursor(realm, "beta", second_node))}
    # This read makes one node ask for the station's generation.
    get_read_outcome(realm, "beta", first_node, get_last_cursor(realm, "alpha", station))
    outcomes["sibling"] = get_read_outcome(realm, "beta", first_node, get_last_cursor(realm, "beta", second_node))
    return dict.fromkeys(outcomes, "accepted"), outcomes


run_comparison_case(run_scenario)
