"""An MCP `wait` that the host has cancelled counts a later record event as read, so `put` overwrites an unseen value.

A host sends `notifications/cancelled` when its request timeout ends or the user interrupts a tool call.
The control makes no `wait` call.
"""

import json
import subprocess
import time

from harness import BINARY, IS_CONTROL, Organization, create_realm, run_case, run_cli, start_process

EXPECTED = "put fails with version_conflict, and the other writer's confirmed value stays"


class McpServer:
    def __init__(self, *arguments):
        self.process = start_process(
            [BINARY, "mcp", *arguments], "mcp.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.last_id, self.other_responses = 0, []
        client_info = {"name": "case", "version": "1"}
        self.read_response(
            self.send_request("initialize", protocolVersion="2025-06-18", capabilities={}, clientInfo=client_info)
        )
        self.send_message(method="notifications/initialized")

    def send_message(self, **fields):
        print(json.dumps({"jsonrpc": "2.0", **fields}), file=self.process.stdin, flush=True)

    def send_request(self, method, **parameters):
        self.last_id += 1
        self.send_message(id=self.last_id, method=method, params=parameters)
        return self.last_id

    def read_response(self, request_id):
        while (response := json.loads(self.process.stdout.readline())).get("id") != request_id:
            self.other_responses.append(response)
        return response["result"]

    def call_tool(self, name, **arguments):
        return self.read_response(self.send_request("tools/call", name=name, arguments=arguments))["structuredContent"]


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    run_cli("record", "put", "project", "plan", "step 1")
    run_cli("grant", "issue", "assistant", "--realm", "project", "-o", "assistant.json")
    server = McpServer("--credential", "assistant.json")
    seen_text = server.call_tool("get", circle="project", key="plan")["record"]["value"]["text"]
    if not IS_CONTROL:
        request_id = server.send_request(
            "tools/call", name="wait", arguments={"circle": "project", "timeout_seconds": 600}
        )
        time.sleep(1)
        server.send_message(
            method="notifications/cancelled", params={"requestId": request_id, "reason": "request timeout"}
        )
    time.sleep(1)
    run_cli("record", "put", "project", "plan", "step 1; step of the person")
    time.sleep(1)
    result = server.call_tool("put", circle="project", key="plan", value=seen_text + "; step of the agent")
    final_text = run_cli("record", "get", "project", "plan").stdout
    actual = {"put": result, "value": final_text, "responses_to_the_cancelled_wait": len(server.other_responses)}
    return "person" in final_text, actual


run_case(run_scenario, EXPECTED)
