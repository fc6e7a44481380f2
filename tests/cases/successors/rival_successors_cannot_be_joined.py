"""Two owners who have each created a successor must be able to agree on one.

docs/successors.md: "If two owners each create a successor, `realm continue` lists both. Agree on one, pass its id, and
close the other." Each owner runs the command while the other's node is stopped. In the control, beta's node keeps
running, so gamma's command finds its successor.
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

    gamma.stop_servers()
    successor = run_json("realm", "continue", "project", "-c", "beta")["realm"]
    if not IS_CONTROL:
        beta.stop_servers()
    gamma.start_servers()
    if not IS_CONTROL:
        rival = run_json("realm", "continue", "project", "-c", "gamma")["realm"]
        beta.start_servers()
        run_cli("realm", "close", rival, "-c", "gamma")
    wait_for_head(successor, beta.nodes[0], *gamma.nodes)

    actual = {
        "realm continue": read_error_code("realm", "continue", successor, "-c", "gamma"),
        "post by name": read_error_code("post", "project", "hello", "-c", "gamma"),
        "private circle": read_error_code("record", "get", f"{successor}/bids", "bid", "-c", "gamma"),
    }
    return dict.fromkeys(actual), actual


run_comparison_case(run_scenario)
