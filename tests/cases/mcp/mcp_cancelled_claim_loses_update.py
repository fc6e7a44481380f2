"""An MCP `put` overwrites a value that only the result of a cancelled `claim` held.

The agent has read that the record is absent. The cancellation follows the response, which a host then ignores.
The control makes no claim.
"""

import json
import time

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "the outdated put fails with version_conflict, and a put after a get commits"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    server = McpServer("--credential", "worker.json")
    arguments = {"circle": "project", "key": "plan"}
    assert server.call_tool("get", **arguments)["record"] is None
    run_cli("record", "put", "project", "plan", "step 1; step of the person")
    if not IS_CONTROL:
        # The first claim of a record that was read as absent fails, and returns no value.
        assert server.call_tool("claim", **arguments)["error"]["code"] == "version_conflict"
        assert "error" not in server.call_tool("claim", **arguments)
        cancellation = {"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}}
        print(json.dumps(cancellation), file=server.process.stdin, flush=True)
        # A notification has no response, and the next request has the same id.
        time.sleep(2)
    result = server.call_tool("put", value="step 1; step of the agent", **arguments)
    final_text = server.call_tool("get", **arguments)["record"]["value"]["text"]
    repetition = server.call_tool("put", value=final_text + "; step of the agent", **arguments)
    has_conflict = result.get("error", {}).get("code") == "version_conflict"
    is_correct = has_conflict and "person" in final_text and "error" not in repetition
    return is_correct, f"put: {result}; value: {final_text!r}; put after a get: {repetition}"


run_case(run_scenario, EXPECTED)
