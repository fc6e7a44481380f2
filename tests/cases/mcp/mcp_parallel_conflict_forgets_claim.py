"""An MCP write that loses against the server's own parallel extension makes the server forget the confirmed claim.

Promise: MCP-1, CLI-3. The host sends two `claim` calls with `extend` without waiting. One succeeds. The other's conflict
clears the claim that the first has stored, so a later extension fails. The control sends them in turn.
"""

import json

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli

EXPECTED = "every later extension succeeds"
TRIAL_COUNT = 40


def send_calls(server, *calls):
    """Write all `calls` before reading a response, and return their results."""
    for index, (name, arguments) in enumerate(calls):
        request = {"jsonrpc": "2.0", "id": 10 + index, "method": "tools/call"}
        print(json.dumps({**request, "params": {"name": name, "arguments": arguments}}), file=server.process.stdin)
    server.process.stdin.flush()
    return [json.loads(server.process.stdout.readline())["result"]["structuredContent"] for _ in calls]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    server, errors = McpServer("--credential", "worker.json"), []
    for trial in range(TRIAL_COUNT):
        record = {"circle": "project", "key": f"task-{trial}"}
        server.call_tool("put", **record, value="todo")
        assert "error" not in server.call_tool("claim", **record)
        call = ("claim", {**record, "extend": True})
        results = send_calls(server, call) + send_calls(server, call) if IS_CONTROL else send_calls(server, call, call)
        assert any("error" not in result for result in results), results
        errors += [result["error"] for result in send_calls(server, call) if "error" in result]
    return not errors, f"{len(errors)} of {TRIAL_COUNT} later extensions failed: {errors[:1]}"


run_case(run_scenario, EXPECTED)
