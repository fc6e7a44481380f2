"""A client of `realmlog mcp`."""

import json
import subprocess

from harness.child_processes import start_process
from harness.environment import BINARY


class McpServer:
    def __init__(self, *arguments):
        self.process = start_process(
            [BINARY, "mcp", *arguments], "mcp.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.send_request(
            "initialize",
            {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "case", "version": "1"}},
        )
        print(
            json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}), file=self.process.stdin, flush=True
        )

    def send_request(self, method, parameters):
        print(
            json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}),
            file=self.process.stdin,
            flush=True,
        )
        return json.loads(self.process.stdout.readline())["result"]

    def call_tool(self, name, **arguments):
        return self.send_request("tools/call", {"name": name, "arguments": arguments})["structuredContent"]
