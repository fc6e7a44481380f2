"""If two owners each create a successor, they agree on one, pass its id and close the other (docs/successors.md).

Each owner runs `realm continue` while the other's node is down. The second owner then closes their successor, and must
be able to accept the first and copy their private circle to it. In the control both nodes stay up.
"""

from harness import IS_CONTROL, run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code


def run_scenario():
    project = Project()
    beta, gamma = project.beta, project.gamma
    project.set_role("project", gamma, "owner")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    run_cli("record", "put", "project/bids", "bid", "900 EUR", "-c", "gamma")
    project.stop_station()

    if not IS_CONTROL:
        gamma.stop_servers()
    successor = run_json("realm", "continue", "project", "-c", "beta")["realm"]
    if not IS_CONTROL:
        beta.stop_servers()
        gamma.start_servers()
        rival = run_json("realm", "continue", "project", "-c", "gamma")["realm"]
        beta.start_servers()
        run_cli("realm", "close", rival, "-c", "gamma")
    wait_for_head(successor, beta.nodes[0], *gamma.nodes)

    actual = {
        "error": read_error_code("realm", "continue", successor, "--allow-differences", "-c", "gamma"),
        "has the name": run_json("realm", "show", "project", "-c", "gamma")["id"] == successor,
        "read error": read_error_code("record", "get", f"{successor}/bids", "bid", "-c", "gamma"),
    }
    return {"error": None, "has the name": True, "read error": None}, actual


run_comparison_case(run_scenario)
