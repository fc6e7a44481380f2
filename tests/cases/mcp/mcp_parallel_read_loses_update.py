"""An MCP `put` takes its expected version from a `read` that the host sent after it, and overwrites an unseen value.

Promise: MCP-1, CLI-3. One agent has read a record, and a person then writes it. The agent's next turn has two tool calls,
`put` and then `read`, which the host sends without waiting. The `put` looks up its version only after it has resolved
the circle, and the `read` can finish first. The control sends the `read` after the result of the `put`.
"""

import json

from harness import IS_CONTROL, McpServer, create_organization, run_case, run_cli, run_json

EXPECTED = "every outdated put fails with version_conflict"
TRIAL_COUNT = 200


def send_calls(server, *calls):
    """Write all `calls` before reading a response, and return their results in the order of `calls`."""
    for index, (name, arguments) in enumerate(calls):
        request = {"jsonrpc": "2.0", "id": 10 + index, "method": "tools/call"}
        print(json.dumps({**request, "params": {"name": name, "arguments": arguments}}), file=server.process.stdin)
    server.process.stdin.flush()
    responses = sorted((json.loads(server.process.stdout.readline()) for _ in calls), key=lambda item: item["id"])
    return [response["result"]["structuredContent"] for response in responses]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    run_cli("circle", "create", "project/tasks")
    run_cli("record", "put", "project/tasks", "plan", "start")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")
    server = McpServer("--credential", "worker.json")
    record, lost_count = {"circle": "project/tasks", "key": "plan"}, 0
    for trial in range(TRIAL_COUNT):
        server.call_tool("get", **record)
        run_cli("record", "put", "project/tasks", "plan", f"step {trial} of the person")
        put = ("put", {**record, "value": f"step {trial} of the agent"})
        read = ("read", {"circle": ["project", realm_id][trial % 2], "newest_first": True, "limit": 1})
        results = send_calls(server, put) + send_calls(server, read) if IS_CONTROL else send_calls(server, put, read)
        assert "events" in results[1], results
        assert "version" in results[0] or results[0]["error"]["code"] == "version_conflict", results
        lost_count += "version" in results[0]
    return lost_count == 0, f"{lost_count} of {TRIAL_COUNT} puts overwrote the person's value"


run_case(run_scenario, EXPECTED)
