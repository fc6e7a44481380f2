"""The MCP server never answers a tool call whose text has an unpaired surrogate.

`JSON.stringify` and `json.dumps` write one for a string that was cut inside an emoji. The control sends the whole emoji.
"""

import json
import select
import subprocess
from pathlib import Path

from harness import BINARY, IS_CONTROL, Organization, create_realm, run_case, run_cli, start_process

EXPECTED = "a response within 10 s, such as invalid_request"


def run_scenario():
    Organization("alpha")
    run_cli("context", "use", "alpha")
    create_realm("project", "alpha")
    run_cli("grant", "issue", "assistant", "-o", "assistant.json")
    process = start_process(
        [BINARY, "mcp", "--credential", "assistant.json"],
        "mcp.log",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )

    def send_message(**fields):
        process.stdin.write(json.dumps({"jsonrpc": "2.0", **fields}).encode() + b"\n")

    def read_response():
        return process.stdout.readline().decode() if select.select([process.stdout], [], [], 10)[0] else None

    client_info = {"name": "case", "version": "1"}
    send_message(
        id=1,
        method="initialize",
        params={"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client_info},
    )
    if not read_response():
        raise RuntimeError("the server did not answer `initialize`")
    send_message(method="notifications/initialized")
    text = "done \U0001f600" if IS_CONTROL else "done \ud83d"
    send_message(id=2, method="tools/call", params={"name": "post", "arguments": {"circle": "project", "text": text}})
    response = read_response()
    return bool(response), f"response {response!r:.200}; standard error {Path('mcp.log').read_text()!r}"


run_case(run_scenario, EXPECTED)
