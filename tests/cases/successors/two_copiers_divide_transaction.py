"""A successor has all of a transaction or none, also if two members copy its circles with `--allow-differences`.

Promise: TXN-1. Trigger: the old station returns between the two copies, and commits a transaction in both circles. In the
control it commits before the first copy. A circle that is left out must be reported, and the remedy must copy it.
"""

from harness import IS_CONTROL, run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, commit_operations, read_values


def run_scenario():
    project = Project()
    project.set_role("project", project.gamma, "admin")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    bids = run_json("circle", "list", "project", "-c", "gamma")["circles"][-1]["id"]

    def put_values(value):
        put = {"action": "record.put", "key": "key", "value": value, "expect": "any"}
        commit_operations(project.realm, [put, put | {"circle": bids}], "gamma")

    put_values("before")
    if IS_CONTROL:
        put_values("after")
    project.stop_station()
    successor = project.continue_realm("--allow-differences")
    if not IS_CONTROL:
        project.alpha.start_servers()
        put_values("after")
        project.wait_for_members()
    report = run_json("realm", "continue", "project", "--allow-differences", "-c", "gamma")
    if report["obstacles"]:
        assert report["obstacles"] == {bids: "divided_transaction"} and not IS_CONTROL, report
        assert len(run_json("circle", "list", successor, "-c", "gamma")["circles"]) == 1
        for realm in project.realm, successor:
            run_cli("realm", "close", realm, "-c", "beta")
        project.wait_for_members()
        wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
        successor = run_json("realm", "continue", project.realm, "-c", "beta")["realm"]
        wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
        run_cli("realm", "continue", successor, "-c", "gamma")
    root_values, bid_values = (read_values(circle, "gamma") for circle in ("project", "project/bids"))
    return [{"key": "after"}] * 2, [root_values, bid_values]


run_comparison_case(run_scenario)
