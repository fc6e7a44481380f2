"""Set up the federation as docs/operations.md describes, and apply faults to this host's node."""

import argparse
import fcntl
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from topology import (
    MARK_PORT,
    ORGANIZATION_BY_NODE,
    ORGANIZATIONS,
    STATION_NODES,
    get_body_prefix,
    get_ports,
    get_url,
)


def run_command(*arguments: object) -> str:
    return subprocess.check_output([str(argument) for argument in arguments], text=True)


def wait_until(condition: Callable[[], object], timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} is false after {timeout} s")
        time.sleep(0.05)


class Operator:
    """Each method in `ACTIONS` is a command. Its parameters are the remaining arguments."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.binary: Path = options.binary
        self.hosts: list[str] = options.hosts.split(",")
        self.client_host: str = options.client_host
        self.keys: Path = options.key_directory
        self.directory: Path = options.directory
        self.log_path: Path = options.log
        self.index: int = options.node_index
        self.organization = ORGANIZATION_BY_NODE[self.index]
        self.disk = self.directory / "disk"
        self.image = self.directory / "disk.img"
        self.node = self.disk / "node"

    def call_cli(self, command: str, *arguments: object, **options: object) -> Any:
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        output = run_command(self.binary, *command.split(), *arguments, *flags, "--json")
        return json.loads(output)

    def get_address_options(self, index: int) -> dict[str, object]:
        client_port, peer_port, _ = get_ports(index)
        return {"host": self.hosts[index], "client_port": client_port, "peer_port": peer_port}

    def fetch_url(self, url: str) -> bytes | None:
        context = ssl.create_default_context(cafile=self.keys / self.organization / "client-ca.pem")
        with suppress(OSError), urlopen(url, timeout=1, context=context) as response:
            return bytes(response.read())
        return None

    def is_ready(self, index: int) -> bool:
        return self.fetch_url(get_url(self.hosts, index) + "/ready") is not None

    def create_keys(self) -> None:
        """Run once, then copy the key directory to every host."""
        self.keys.mkdir(parents=True)
        files = {
            "key_file": self.keys / "consortium.key",
            "directory_file": self.keys / "consortium.json",
        }
        key = self.call_cli("consortium create", **files)["consortium_key"]
        for name, indexes in STATION_NODES.items():
            self.call_cli(
                "init",
                consortium_key=key,
                key_directory=self.keys / name,
                node_directory=self.keys / f"{name}-node",
                **self.get_address_options(indexes[0]),
            )
            request = self.keys / name / "membership-request.json"
            self.call_cli("consortium admit", request, name=name, **files)

    def create_image(self) -> None:
        """Put the node on a loop device, so that its snapshots are block-level ones."""
        self.disk.mkdir()
        run_command("mkfs.ext4", "-q", self.image, "8G")
        run_command("mount", "-o", "loop", self.image, self.disk)

    def join_node(self) -> None:
        """Run on all hosts at once. Each first node publishes join tokens over plain HTTP."""
        self.disk.mkdir(exist_ok=True)
        first, *others = STATION_NODES[self.organization]
        port = get_ports(first)[2]
        if self.index != first:
            url = f"http://{self.hosts[first]}:{port}/{self.index}"
            wait_until(lambda: self.fetch_url(url))
            token = (self.fetch_url(url) or b"").decode()
            address = self.get_address_options(self.index)
            self.call_cli("node join", token=token, node_directory=self.node, **address)
            self.start_node()
            return
        run_command("cp", "-a", self.keys / f"{self.organization}-node", self.node)
        run_command("chmod", "-R", "go=", self.node)
        self.start_node()
        wait_until(lambda: self.is_ready(first))
        self.call_cli("consortium join", self.keys / "consortium.json", config=self.node)
        tokens = self.directory / "tokens"
        tokens.mkdir()
        command = [sys.executable, "-m", "http.server", str(port)]
        with subprocess.Popen(command, cwd=tokens, stderr=subprocess.DEVNULL) as server:
            try:
                for index in others:
                    token = self.call_cli("node invite", config=self.node)["token"]
                    (tokens / str(index)).write_text(token)
                    wait_until(lambda: self.is_ready(index))  # noqa: B023
            finally:
                server.terminate()

    def enrol_persons(self) -> None:
        """Write the recorder's credential files into the directory."""
        for name, indexes in STATION_NODES.items():
            connection = {
                "endpoint": ",".join(get_url(self.hosts, index) for index in indexes),
                "ca_certificate": self.keys / name / "client-ca.pem",
            }
            issuer = {"root_key": self.keys / name / "root.key"}
            for role in ("admin", "member", "guest", "outsider"):
                output = self.directory / f"{name}-{role}.json"
                self.call_cli("grant issue", role, output=output, **issuer, **connection)
                issuer = {"credential": self.directory / f"{name}-admin.json"}

    def receive_marks(self) -> None:
        """Print each fault report as a history record, with the time of the recorder's host."""
        with socket.socket(type=socket.SOCK_DGRAM) as receiver:
            receiver.bind(("", MARK_PORT))
            while True:
                mark = json.loads(receiver.recv(4096))
                print(json.dumps({**mark, "time": time.monotonic()}), flush=True)

    def send_mark(self, kind: str, *values: str) -> None:
        mark = {"type": kind, "node": self.index, "values": values}
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(json.dumps(mark).encode(), (self.client_host, MARK_PORT))

    def get_pid(self) -> int | None:
        with suppress(OSError, ValueError):
            pid = int((self.directory / "pid").read_text())
            if str(self.node) in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None

    def send_signal(self, name: str) -> None:
        if pid := self.get_pid():
            with suppress(ProcessLookupError):
                os.kill(pid, signal.Signals[f"SIG{name}"])

    def start_node(self) -> None:
        if not self.get_pid():
            with self.log_path.open("a") as log:
                command = [str(self.binary), "server", "--config", str(self.node)]
                process = subprocess.Popen(command, stdout=log, stderr=log)
            (self.directory / "pid").write_text(str(process.pid))

    def stop_node(self, signal_name: str = "KILL") -> None:
        self.send_signal(signal_name)
        wait_until(lambda: not self.get_pid())
        # The command line disappears before the last thread has closed the process's files.
        time.sleep(0.5)

    def interrupt_node(self, signal_name: str, seconds: str) -> None:
        """Send STOP, TERM or KILL, and resume or start the node after `seconds`."""
        (self.send_signal if signal_name == "STOP" else self.stop_node)(signal_name)
        time.sleep(float(seconds))
        self.send_signal("CONT")
        self.start_node()

    def interrupt_leader(self, signal_name: str, seconds: str, limit_seconds: str = "") -> None:
        """With `limit_seconds`, the checker requires the next receipt within that time."""
        status = self.fetch_url(get_url(self.hosts, self.index) + "/v1/node")
        if status and json.loads(status)["is_leader"]:
            # The siblings run the same command, and must not find that they are the successor.
            time.sleep(1)
            if limit_seconds:
                self.send_mark("leader_failure", signal_name, limit_seconds)
            self.interrupt_node(signal_name, seconds)

    def save_disk(self) -> None:
        snapshot = self.directory / "snapshot"
        run_command("rm", "-rf", snapshot)
        self.stop_node()
        self.copy_disk(self.image if self.image.exists() else self.node / "data", snapshot)
        self.start_node()

    def copy_disk(self, source: Path, destination: Path) -> None:
        has_image = self.image.exists()
        if has_image:
            run_command("umount", self.disk)
        run_command("rm", "-rf", destination)
        run_command("cp", "-a", source, destination)
        os.sync()
        if has_image:
            run_command("mount", "-o", "loop", self.image, self.disk)

    def replace_disk(self, state: str, condition: str = "if-ready") -> None:
        """Restart with an `empty` or `stale` disk. Unless `always`, only if all nodes vote."""
        if condition != "always" and not all(map(self.is_ready, STATION_NODES[self.organization])):
            return
        self.stop_node()
        if state == "empty":
            run_command("rm", "-rf", self.node / "data")
        else:
            destination = self.image if self.image.exists() else self.node / "data"
            self.copy_disk(self.directory / "snapshot", destination)
        self.send_mark("disk_replacement", state)
        self.start_node()

    def scan_disk(self) -> None:
        """Report the realms whose private bodies are in the node's files."""
        for realm in ORGANIZATIONS:
            command = ["grep", "-rqsF", get_body_prefix(realm, "private"), str(self.node)]
            if subprocess.call(command) == 0:
                self.send_mark("stored_body", realm)


FAULTS = ("interrupt_node", "interrupt_leader", "save_disk", "replace_disk")
ACTIONS = (
    *("create_keys", "create_image", "join_node", "enrol_persons", "receive_marks", "send_mark"),
    *("start_node", "stop_node", "scan_disk", *FAULTS),
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--hosts", "--client-host"):
        parser.add_argument(name, required=True)
    for name in ("--binary", "--key-directory", "--directory", "--log"):
        parser.add_argument(name, type=lambda path: Path(path).absolute(), required=True)
    parser.add_argument("--node-index", type=int, default=0)
    parser.add_argument("action", choices=ACTIONS)
    parser.add_argument("arguments", nargs="*")
    options = parser.parse_args()
    os.environ.setdefault("REALMLOG_PASSPHRASE", "a passphrase for tests")
    options.directory.mkdir(parents=True, exist_ok=True)
    with (options.directory / "lock").open("w") as lock:
        if options.action in (*FAULTS, "start_node"):
            fcntl.flock(lock, fcntl.LOCK_EX)
        getattr(Operator(options), options.action)(*options.arguments)


if __name__ == "__main__":
    main()
