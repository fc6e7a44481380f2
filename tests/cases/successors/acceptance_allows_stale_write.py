"""A write that follows a read must expect that read's version (docs/cli.md, Records), also if the name has passed to a successor.

A named CLI worker and an MCP server each read a counter by the realm's name. The successor's owner increments the
counters, and the workers' person accepts the successor. The workers then write. In the control they read again between
the acceptance and the increments.
"""

from harness import IS_CONTROL, McpServer, run_cli, run_comparison_case, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code, read_values

KEYS = ("cli", "mcp")
WORKER_OPTIONS = ("--worker", "counter", "-c", "gamma")


def read_counters(server):
    run_cli("record", "get", "project", "cli", *WORKER_OPTIONS)
    assert server.call_tool("get", circle="project", key="mcp")["record"]


def run_scenario():
    project = Project()
    for key in KEYS:
        run_cli("record", "put", "project", key, "100", "-c", "alpha")
    run_cli("grant", "issue", "agent", "--output", "agent.json", "-c", "gamma")
    server = McpServer("--credential", "agent.json", "-c", "gamma")
    project.stop_station()
    read_counters(server)

    successor = project.continue_realm()
    run_cli("realm", "accept", "project", "-c", "gamma")
    if IS_CONTROL:
        read_counters(server)
    for key in KEYS:
        run_cli("record", "put", "project", key, "150", "--expect", "any", "-c", "beta")
    wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
    is_refused = {
        "cli": read_error_code("record", "put", "project", "cli", "101", *WORKER_OPTIONS) is not None,
        "mcp": "error" in server.call_tool("put", circle="project", key="mcp", value="101"),
    }
    expected = {"is refused": dict.fromkeys(KEYS, True), "values": dict.fromkeys(KEYS, "150")}
    return expected, {"is refused": is_refused, "values": read_values("project", "beta")}


run_comparison_case(run_scenario)
