"""An MCP `get` with `event_id` counts as a read even if it fails, so the next `put` overwrites a value that it never returned.

Promise: MCP-1, CLI-3. The agent has read version 1. A person writes version 2, and the agent requests that event with an
`offset` beyond its value. The tool stores the version before it checks the offset. The control omits that request.
"""

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli, run_json

EXPECTED = "the outdated put fails with version_conflict"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("record", "put", "project", "plan", "step 1")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    server = McpServer("--credential", "worker.json")
    arguments = {"circle": "project", "key": "plan"}
    server.call_tool("get", **arguments)
    event_id = run_json("record", "put", "project", "plan", "step 1; step of the person")["event_id"]
    if not IS_CONTROL:
        failure = server.call_tool("get", circle="project", event_id=event_id, offset=1000)
        assert failure["error"]["code"] == "invalid_request", failure
    result = server.call_tool("put", value="step 1; step of the agent", **arguments)
    final_text = server.call_tool("get", **arguments)["record"]["value"]["text"]
    has_conflict = result.get("error", {}).get("code") == "version_conflict"
    return has_conflict and "person" in final_text, f"put: {result}; value: {final_text!r}"


run_case(run_scenario, EXPECTED)
