"""The MCP tool `list` skips or repeats a circle if an earlier one is left or created between two pages.

Promise: MCP-2. The control changes no circle.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "the second page is project/d and project/e each time"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    for name in "bcde":
        run_cli("circle", "create", f"project/{name}")
    run_cli("grant", "issue", "worker", "-o", "worker.json")
    server = McpServer("--credential", "worker.json")
    token, pages = server.call_tool("list", limit=3)["next"], []
    for command in ("member leave project/b", "circle create project/a1", "circle create project/a2"):
        if not IS_CONTROL:
            run_cli(*command.split())
        pages.append([item["circle"] for item in server.call_tool("list", after=token)["circles"]])
    return pages == [["project/d", "project/e"]] * 3, pages


run_case(run_scenario, EXPECTED)
