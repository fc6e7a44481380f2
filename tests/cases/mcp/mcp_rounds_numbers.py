"""The MCP tool `put` commits other numbers than those of its JSON `value` (docs/cli.md: "stored as JSON text").

`--control` passes the same JSON text as a string.
"""

import json
import subprocess
from decimal import Decimal

from harness import BINARY, IS_CONTROL, create_organization, create_realm, run_case, run_cli, start_process

VALUE = '{"account":123456789012345678901234,"amount":1234567.123456789012345,"rate":0.000020221437896729}'


def send_request(process, line):
    print(line, file=process.stdin, flush=True)
    return json.loads(process.stdout.readline())


def run_scenario():
    (node,) = create_organization("alpha")
    create_realm("project", "alpha")
    run_cli("grant", "issue", "worker", "-o", "worker.json", "-c", "alpha")
    server = start_process(
        [BINARY, "mcp", "--credential", "worker.json", "--endpoint", node.url],
        "mcp.log",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    parameters = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "case", "version": "1"}}
    send_request(server, json.dumps({"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": parameters}))
    print(json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}), file=server.stdin, flush=True)
    parameters = {"name": "put", "arguments": {"circle": "project", "key": "invoice", "value": "VALUE"}}
    request = json.dumps({"jsonrpc": "2.0", "id": 2, "method": "tools/call", "params": parameters})
    response = send_request(server, request.replace('"VALUE"', json.dumps(VALUE) if IS_CONTROL else VALUE))
    stored = run_cli("record", "get", "project", "invoice", "-c", "alpha", check=False)
    if "error" in response or response["result"].get("isError"):
        return stored.returncode == 4 and not IS_CONTROL, f"a refusal: {json.dumps(response)[:300]}"
    return json.loads(stored.stdout, parse_float=Decimal) == json.loads(
        VALUE, parse_float=Decimal
    ), f"success, and {stored.stdout}"


run_case(run_scenario, f"a refusal, or a record with the numbers of {VALUE}")
