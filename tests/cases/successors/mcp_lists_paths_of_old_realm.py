"""Each path that the MCP tool `list` gives as readable names one circle, and can be read.

After an acceptance the name belongs to the successor, in which the circle `bids` has no copy yet. The old realm is
only reachable by its id. In the control the person does not accept the successor.
"""

from harness import IS_CONTROL, McpServer, run_cli, run_comparison_case
from harness.scenarios.lost_station import Project


def run_scenario():
    project = Project()
    project.set_role("project", project.gamma, "admin")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    run_cli("grant", "issue", "agent", "--output", "agent.json", "-c", "gamma")
    project.stop_station()
    project.continue_realm()
    if not IS_CONTROL:
        run_cli("realm", "accept", "project", "-c", "gamma")

    server = McpServer("--credential", "agent.json", "-c", "gamma")
    paths = [item["circle"] for item in server.call_tool("list")["circles"] if item["readable"]]
    actual = {
        "repeated": sorted({path for path in paths if paths.count(path) > 1}),
        "unreadable": [path for path in paths if "error" in server.call_tool("read", circle=path)],
    }
    return {"repeated": [], "unreadable": []}, actual


run_comparison_case(run_scenario)
