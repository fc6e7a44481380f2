"""A reader that resumes by the realm's name and a cursor must get every later message, or an error.

The cursor is of the old realm, and the name has passed to the successor. In the control the cursor is of the successor.
"""

import json

from harness import IS_CONTROL, McpServer, run_cli, run_comparison_case, wait_for_head
from harness.scenarios.lost_station import Project

MESSAGES = [f"new {index}" for index in range(20)]


def count_missing_messages(page):
    """Return 0 for an error, which tells the reader that the cursor is invalid."""
    return 0 if "error" in page else sum(json.dumps(text) not in json.dumps(page) for text in MESSAGES)


def run_scenario():
    project = Project()
    for index in range(10):
        run_cli("post", "project", f"old {index}", "-c", "alpha")
    run_cli("grant", "issue", "agent", "--output", "agent.json", "-c", "gamma")
    server = McpServer("--credential", "agent.json", "-c", "gamma")
    project.stop_station()
    cursor = server.call_tool("read", circle="project")["cursor"]

    successor = project.continue_realm()
    run_cli("realm", "accept", "project", "-c", "gamma")
    if IS_CONTROL:
        cursor = server.call_tool("read", circle="project")["cursor"]
    for text in MESSAGES:
        run_cli("post", "project", text, "-c", "beta")
    wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
    result = run_cli("--json", "events", "project", "--after", cursor, "-c", "gamma", check=False)
    pages = {
        "events": json.loads(result.stderr if result.returncode else result.stdout),
        "MCP read": server.call_tool("read", circle="project", after=cursor),
    }
    actual = {name: count_missing_messages(page) for name, page in pages.items()}
    result = server.call_tool("wait", circle="project", after=cursor, timeout_seconds=1)
    actual["MCP wait skips"] = "error" not in result and json.dumps(MESSAGES[0]) not in json.dumps(result)
    return {"events": 0, "MCP read": 0, "MCP wait skips": False}, actual


run_comparison_case(run_scenario)
