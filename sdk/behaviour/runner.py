"""Interprets the steps of a case. README.md has their format."""

import base64
import json
import os
import re
import secrets
import signal
import subprocess
import sys
import threading
import time
import tomllib
from collections import deque
from functools import cache, partial
from pathlib import Path
from typing import Any

from faults import FaultQueues

DIRECTORY = Path(__file__).parent
TSX_LOADER = DIRECTORY.parent / "typescript/node_modules/tsx/dist/loader.mjs"
ADAPTER_COMMANDS = {
    "rust": [os.environ["REALMLOG_RUST_ADAPTER"]],
    "python": [sys.executable, str(DIRECTORY / "adapters/python.py")],
    "typescript": ["node", "--import", str(TSX_LOADER), str(DIRECTORY / "adapters/typescript.mts")],
}
RETRY_TIMEOUT_SECONDS = 30
CONTROL_FIELDS = {"call", "as", "endpoint", "expect", "error", "save", "retry"}

Fields = dict[str, Any]
ABSENT_FIELD = object()


def run_cli(arguments: list[str]) -> Fields:
    """Return `{"result": ...}` or `{"error": {"code", "message"}}`, like an adapter."""
    command = [os.environ["REALMLOG_BINARY"], "--json", *arguments]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode == 0:
        return {"result": json.loads(process.stdout)}
    failure: Fields = json.loads(process.stderr)
    return failure


def run_commands(commands: list[list[str]]) -> None:
    """Run each list of arguments as Alice, without a proxy."""
    for arguments in commands:
        response = run_cli([*arguments, "--context", "alice@alpha"])
        assert "result" in response, f"{arguments} returned {response}"


@cache
def load_contexts() -> Fields:
    path = Path(os.environ["REALMLOG_HOME"]) / "contexts.toml"
    return dict(tomllib.loads(path.read_text())["contexts"])


def list_endpoints(organization: str) -> list[str]:
    contexts = load_contexts()
    return list(
        next(contexts[name] for name in contexts if name.endswith(f"@{organization}"))["endpoints"]
    )


def kill_nodes(organization: str) -> None:
    organizations = run_cli(["dev", "status"])["result"]["organizations"]
    for node in next(item["nodes"] for item in organizations if item["name"] == organization):
        os.kill(node["process_id"], signal.SIGKILL)


def edit_credential(step: Fields) -> None:
    """Overwrite the file's `fields`, and replace the last copy of `old` in its bundle by `new`."""
    path = Path(step["path"])
    document = json.loads(path.read_text()) | step.get("fields", {})
    if "old" in step:
        parts = base64.b64decode(document["bundle"]).rsplit(bytes.fromhex(step["old"]), 1)
        assert len(parts) == 2, f"the bundle does not contain {step['old']}"
        document["bundle"] = base64.b64encode(bytes.fromhex(step["new"]).join(parts)).decode()
    path.write_text(json.dumps(document))


def matches_expectation(actual: Any, expected: Any) -> bool:
    if isinstance(expected, dict):
        return isinstance(actual, dict) and all(
            matches_expectation(actual.get(name, ABSENT_FIELD), value)
            for name, value in expected.items()
        )
    if isinstance(expected, list):
        return (
            isinstance(actual, list)
            and len(actual) == len(expected)
            and all(map(matches_expectation, actual, expected))
        )
    return bool(actual == expected)


class Adapter:
    """A process that answers each JSON line `{client, call, arguments}` with one JSON line."""

    def __init__(self, command: list[str]) -> None:
        self._command = command
        self._process = self._start_process()

    def _start_process(self) -> subprocess.Popen[str]:
        return subprocess.Popen(
            self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"
        )

    def send_request(self, request: Fields) -> Fields:
        assert self._process.stdin and self._process.stdout
        try:
            print(json.dumps(request), file=self._process.stdin, flush=True)
            response: Fields = json.loads(self._process.stdout.readline())
        except BaseException:
            # After a test's timeout, the blocked process would fail every later test too.
            self.stop_process()
            self._process = self._start_process()
            raise
        return response

    def stop_process(self) -> None:
        self._process.kill()
        self._process.communicate()


class CaseRun:
    """The clients and variables of one run of a case. `endpoints` replaces Alice's."""

    def __init__(
        self,
        adapter: Adapter,
        directory: Path,
        endpoints: list[str],
        timeouts: Fields | None = None,
    ) -> None:
        self._timeouts = timeouts or {}
        self.faults: FaultQueues = {}
        self._adapter, self._directory, self._endpoints = adapter, directory, endpoints
        name = f"case-{secrets.token_hex(6)}"
        self.variables: Fields = {"name": name, "directory": str(directory), "null": None}
        self.variables["absent"] = ABSENT_FIELD
        self.variables["surrogate"] = "\ud800"
        self.variables["port"] = endpoints[0].rpartition(":")[2]
        self.run_step({"call": "create_realm", "name": "$name", "save": "root"})
        self.run_step({"call": "get_identity", "save": "alice"})
        self.run_step({"call": "get_identity", "as": "bob@beta", "save": "bob"})

    def run_step(self, step: Fields) -> None:
        step = self.substitute_variables(step)
        deadline = time.monotonic() + (RETRY_TIMEOUT_SECONDS if step.get("retry") else 0)
        while not self._is_expected(step, response := self._make_call(step)):
            if time.monotonic() >= deadline:
                raise AssertionError(f"step {step!s:.600} returned {response!s:.600}")
            time.sleep(0.05)
        if "save" in step:
            self.variables[step["save"]] = response["result"]

    def substitute_variables(self, value: Any) -> Any:
        if isinstance(value, list):
            return [self.substitute_variables(item) for item in value]
        if isinstance(value, dict):
            fields = {name: self.substitute_variables(item) for name, item in value.items()}
            if set(fields) == {"uppercase", "count"}:
                return fields["uppercase"][: fields["count"]].upper()
            return (
                fields["repeat"] * fields["count"] if set(fields) == {"repeat", "count"} else fields
            )
        if not isinstance(value, str):
            return value
        if re.fullmatch(r"\$[\w.]+", value):
            return self._get_variable(value[1:])
        return re.sub(r"\$\{([\w.]+)\}", lambda match: str(self._get_variable(match[1])), value)

    def _get_variable(self, path: str) -> Any:
        value: Any = self.variables
        for name in path.split("."):
            value = value[int(name) if isinstance(value, list) else name]
        return value

    @staticmethod
    def _is_expected(step: Fields, response: Fields) -> bool:
        if "error" in step or "error" in response:
            return bool(response.get("error", {}).get("code") == step.get("error", ""))
        return "expect" not in step or matches_expectation(response["result"], step["expect"])

    def _make_call(self, step: Fields) -> Fields:
        if step["call"] == "write_json":
            Path(step["path"]).write_text(json.dumps(step["value"]))
            return {"result": None}
        if step["call"] == "kill_nodes":
            kill_nodes(step["organization"])
            return {"result": None}
        if step["call"] == "inject_faults":
            self.faults[step["path"]] = deque(
                fault if isinstance(fault, str) else partial(run_commands, fault)
                for fault in step["faults"]
            )
            return {"result": None}
        if step["call"] == "edit_credential":
            edit_credential(step)
            return {"result": None}
        if step["call"] == "create_link":
            Path(step["path"]).symlink_to(step["target"])
            return {"result": None}
        if step["call"] == "sleep":
            time.sleep(step["seconds"])
            return {"result": None}
        client = self._describe_client(step.get("as", "alice@alpha"))
        if step["call"] == "cli":
            endpoints = ",".join(client["endpoints"])
            options = ["--endpoint", endpoints, "--credential", client["credential_path"]]
            command = [*map(str, step["arguments"]), *options]
            if "delay" not in step:
                return run_cli(command)
            threading.Timer(step["delay"], run_cli, [command]).start()
            return {"result": None}
        if "endpoint" in step:
            client |= {"id": secrets.token_hex(), "endpoints": [step["endpoint"]]}
        arguments = {name: value for name, value in step.items() if name not in CONTROL_FIELDS}
        request = {"client": client, "call": step["call"], "arguments": arguments}
        return self._adapter.send_request(request)

    def _describe_client(self, reference: str) -> Fields:
        context_name = reference.partition("#")[0]
        name, organization = context_name.split("@")
        default = {"credential_path": str(self._directory / f"{name}.json")}
        return {
            "timeouts": self._timeouts,
            "id": f"{self.variables['name']}/{reference}",
            "endpoints": self._endpoints
            if organization == "alpha"
            else list_endpoints(organization),
            "credential_path": load_contexts().get(context_name, default)["credential_path"],
        }
