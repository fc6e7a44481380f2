"""An MCP `put` overwrites a newer value after a `get` with `event_id`, which counted as no read.

The control reads by key alone.
"""

import json

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "the outdated put fails with version_conflict, and a put after a get commits"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    first_put = json.loads(run_cli("record", "put", "project", "plan", "step 1", "--json").stdout)
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    server = McpServer("--credential", "worker.json")
    arguments = {"circle": "project", "key": "plan"}
    server.call_tool("get", **arguments, **({} if IS_CONTROL else {"event_id": first_put["event_id"]}))
    run_cli("record", "put", "project", "plan", "step 1; step of the person")
    result = server.call_tool("put", value="step 1; step of the agent", **arguments)
    final_text = server.call_tool("get", **arguments)["record"]["value"]["text"]
    repetition = server.call_tool("put", value=final_text + "; step of the agent", **arguments)
    has_conflict = result.get("error", {}).get("code") == "version_conflict"
    is_correct = has_conflict and "person" in final_text and "error" not in repetition
    return is_correct, f"put: {result}; value: {final_text!r}; put after a get: {repetition}"


run_case(run_scenario, EXPECTED)
