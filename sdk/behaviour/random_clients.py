"""Makes several calls at the same time through an SDK, the command line or an MCP server.

A call is `{call, arguments}`, in the form that the adapters take. Its report is `{code, values}`.
"""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from runner import Adapter, Fields, run_cli

MakeCalls = Callable[[list[Fields]], list[Fields]]


def build_report(response: Fields) -> Fields:
    """The code of a success is "committed"."""
    result = response.get("error") or response["result"]
    return {"code": result.get("code", "committed"), "values": result.get("values")}


def connect_sdk(adapter: Adapter, client: Fields, circle: Fields) -> MakeCalls:
    def make_calls(calls: list[Fields]) -> list[Fields]:
        requests = [
            call | {"client": client, "arguments": call["arguments"] | {"circle": circle}}
            for call in calls
        ]
        return list(map(build_report, adapter.send_request({"requests": requests})["responses"]))

    return make_calls


def connect_command_line(options: list[str], realm: str, directory: Path) -> MakeCalls:
    def make_call(index: int, call: Fields) -> Fields:
        arguments = call["arguments"]
        if call["call"] == "post_message":
            command = ["post", realm, arguments["text"]]
        elif call["call"] == "put_record":
            command = ["record", "put", realm, arguments["key"], arguments["value"]]
            command += ["--expect", str(arguments["expected"])]
        else:
            path = directory / f"operations-{index}.json"
            path.write_text(json.dumps(arguments["operations"]))
            command = ["transaction", realm, "--file", str(path)]
            if key := arguments.get("idempotency_key"):
                command += ["--idempotency-key", key]
        return build_report(run_cli([*command, *options]))

    def make_calls(calls: list[Fields]) -> list[Fields]:
        with ThreadPoolExecutor(len(calls)) as executor:
            return list(executor.map(make_call, range(len(calls)), calls))

    return make_calls


def convert_to_tool_call(call: Fields, realm: str) -> Fields:
    arguments = dict(call["arguments"])
    if call["call"] == "commit_transaction":
        return {"name": "transact", "arguments": arguments | {"realm": realm}}
    if call["call"] == "post_message":
        return {"name": "post", "arguments": arguments | {"circle": realm}}
    expected = arguments.pop("expected")
    conditions = {"any": {"overwrite": True}, "absent": {"expected_version": 0}}
    condition = conditions.get(expected, {"expected_version": expected})
    return {"name": "put", "arguments": arguments | condition | {"circle": realm}}


@contextmanager
def connect_mcp(options: list[str], realm: str) -> Iterator[MakeCalls]:
    command = [os.environ["REALMLOG_BINARY"], "mcp", *options]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, encoding="utf-8") as process:

        def send_message(**fields: object) -> None:
            print(json.dumps({"jsonrpc": "2.0"} | fields), file=process.stdin, flush=True)

        def make_calls(calls: list[Fields]) -> list[Fields]:
            for index, call in enumerate(calls):
                parameters = convert_to_tool_call(call, realm)
                send_message(id=index, method="tools/call", params=parameters)
            responses = [json.loads(process.stdout.readline()) for _ in calls]
            responses.sort(key=lambda response: response["id"])
            results = [response["result"]["structuredContent"] for response in responses]
            return [build_report({"result": result} | result) for result in results]

        try:
            client_info = {"name": "test", "version": "1"}
            parameters = {"protocolVersion": "2025-06-18", "capabilities": {}}
            send_message(id=0, method="initialize", params=parameters | {"clientInfo": client_info})
            process.stdout.readline()
            send_message(method="notifications/initialized")
            yield make_calls
        finally:
            process.kill()
