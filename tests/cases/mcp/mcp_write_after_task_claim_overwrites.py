"""An MCP server's write without a version must expect its latest claim or completion of that task.

The producer replaces a task whose hold has ended, and the agent's `put` must then fail. After the agent completes a
task, its `put` of the next one must commit. In the control the producer does not replace the task.
"""

import time

from harness import IS_CONTROL, McpServer, create_organization, create_realm, run_cli, run_comparison_case


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    run_cli("grant", "issue", "agent", "-o", "agent.json", "-c", "alpha")
    server = McpServer("--credential", "agent.json", "--endpoint", node.url)
    call_tool = lambda name, **arguments: server.call_tool(name, circle="project", **arguments)
    put_task = lambda: call_tool("put", key="job", value="agent").get("error", {}).get("code")
    run_cli("record", "put", "project", "job", "old", "-c", "alpha")
    assert call_tool("task", action="claim_next", hold_seconds=1)["task"]
    time.sleep(1.5)
    if not IS_CONTROL:
        run_cli("record", "put", "project", "job", "new", "--expect", "any", "-c", "alpha")
    codes = [put_task()]
    claim = call_tool("task", action="claim_next", timeout_seconds=20)["task"]["claim"]
    call_tool("get", key="job")
    assert "error" not in call_tool("task", action="complete", key="job", claim=claim)
    return [None if IS_CONTROL else "version_conflict", None], [*codes, put_task()]


run_comparison_case(run_scenario)
