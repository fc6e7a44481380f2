"""Set-up shared by the cases.

Each case takes the project directory as its first argument. It exits with status 1 while its fault exists, 0 when
the fault is gone and 2 on a harness error. `--control` leaves out the trigger.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

SCRIPT_PATH = Path(sys.argv[0]).resolve()
PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
BINARY = Path(os.environ["REALMLOG_BINARY"])
PREVIOUS_BINARY = os.environ.get("REALMLOG_PREVIOUS_BINARY")
IS_CONTROL = "--control" in sys.argv
IS_VERBOSE = "--verbose" in sys.argv
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
START_TIME = time.monotonic()
processes, port_reservations = [], []
candidate_ports = random.sample(range(19000, 21000), 2000)


def log_message(*parts):
    if IS_VERBOSE:
        print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, file=sys.stderr, flush=True)


def allocate_port():
    """Return an unused loopback port in 19000-20999. An abstract socket reserves it against parallel cases."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            reservation = socket.socket(socket.AF_UNIX)
            reservation.bind(f"\0realmlog-repro-port-{port}")
            port_reservations.append(reservation)
            return port


def run_cli(*arguments, check=True, binary=None, quiet=False, **options):
    command = [binary or BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=150, **options)
    if not quiet and not check:
        log_message(
            " ".join(command[1:])[:200], "->", result.returncode, (result.stdout + result.stderr).strip()[:1500]
        )
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def run_cli_json(*arguments, **options):
    return json.loads(run_cli(*arguments, "--json", **options).stdout)


def retry_cli(*arguments, timeout_seconds=30, **options):
    """Repeat a command until it exits with status 0, and raise its error after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = run_cli(*arguments, check=time.monotonic() > deadline, quiet=True, **options)
        if result.returncode == 0:
            return result
        time.sleep(0.2)


def wait_until(predicate, timeout_seconds):
    """Return the first true value of `predicate`, or its last value after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def start_process(command, log_name, **options):
    options.setdefault("stdout", open(log_name, "a"))
    processes.append(subprocess.Popen(list(map(str, command)), stderr=open(log_name, "a"), **options))
    return processes[-1]


class Node:
    def __init__(self, directory, binary=None):
        self.directory, self.binary = Path(directory), binary or BINARY
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"

    def list_setup_options(self):
        return [
            "--node-directory",
            self.directory,
            "--host",
            "127.0.0.1",
            "--peer-port",
            self.peer_port,
            "--client-port",
            self.client_port,
        ]

    def start_server(self, *arguments, **options):
        command = [self.binary, "server", "--config", self.directory, *arguments]
        self.process = start_process(command, f"{self.directory}.log", **options)

    def stop_server(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, binary=self.binary, **options)

    def wait_until_ready(self, timeout_seconds=40, check=True):
        return self.run_command("node", "status", "--wait", timeout_seconds, check=check)

    def wait_until_listening(self):
        retry_cli("node", "status", "--config", self.directory, binary=self.binary)

    def get_operator_json(self, path):
        token = (self.directory / "identity/operator.token").read_text().strip()
        request = urllib.request.Request(self.url + path, headers={"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
            return json.load(response)


class Organization:
    """Running nodes, with the contexts `NAME` for a person and `NAME-admin` for an administrator."""

    def __init__(self, name, node_count=1, binary=None):
        self.name, self.key_count, self.root_key_path = name, 0, f"{name}-keys/root.key"
        if not Path("consortium.json").exists():
            run_cli("consortium", "create", binary=binary)
        consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
        self.nodes = [Node(f"{name}{index}", binary) for index in range(node_count)]
        for node in self.nodes:
            if node is self.nodes[0]:
                run_cli(
                    "init",
                    "--consortium-key",
                    consortium_key,
                    "--key-directory",
                    f"{name}-keys",
                    *node.list_setup_options(),
                    binary=binary,
                )
            else:
                token = self.nodes[0].run_command("node", "invite").stdout.split()[0]
                run_cli("node", "join", "--token", token, *node.list_setup_options(), binary=binary)
            with open(node.directory / "node.toml", "a") as config_file:
                config_file.write("worker_threads = 2\n")
            node.start_server()
            node.wait_until_ready()
        run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name, binary=binary)
        self.nodes[0].run_command("consortium", "join", "consortium.json")
        endpoints = self.list_endpoint_options()
        run_cli(
            "grant",
            "issue",
            "admin",
            "--root-key",
            self.root_key_path,
            "-o",
            f"{name}-admin.json",
            *endpoints,
            binary=binary,
        )
        run_cli("context", "add", f"{name}-admin", "--credential", f"{name}-admin.json", *endpoints, binary=binary)
        self.person_reference = self.add_person(name, binary=binary)

    def list_endpoint_options(self):
        return ["--endpoint", ",".join(node.url for node in self.nodes)]

    def add_person(self, context, *arguments, binary=None):
        """Enrol a person, save the context `context`, and return `PERSON_ID@ORGANIZATION`."""
        run_cli(
            "grant", "issue", context, "-c", f"{self.name}-admin", "-o", f"{context}.json", *arguments, binary=binary
        )
        run_cli(
            "context", "add", context, "--credential", f"{context}.json", *self.list_endpoint_options(), binary=binary
        )
        return run_cli("whoami", "-c", context, binary=binary).stdout.splitlines()[0]

    def start_servers(self):
        for node in self.nodes:
            node.start_server()
        for node in self.nodes:
            node.wait_until_listening()

    def stop_servers(self, signal_number=signal.SIGTERM):
        for node in self.nodes:
            node.process.send_signal(signal_number)
        for node in self.nodes:
            node.process.wait()

    def certify_key(self, *arguments, node_index=0):
        """Run `request-key` and `certify`, and return the path of the new key file."""
        self.key_count += 1
        request_path, key_path = f"{self.name}-request{self.key_count}.json", f"{self.name}-key{self.key_count}.json"
        node = self.nodes[node_index]
        node.run_command("station", "request-key", "--output", request_path)
        run_cli(
            "station",
            "certify",
            request_path,
            "--root-key",
            self.root_key_path,
            "--output",
            key_path,
            *arguments,
            binary=node.binary,
        )
        return key_path

    def rotate_station_key(self):
        self.nodes[0].run_command("station", "install-key", self.certify_key())

    def rotate_root_key(self):
        self.root_key_path = getattr(self, "next_root_key_path", f"{self.name}-keys/next-root.key")
        self.next_root_key_path = f"{self.name}-keys/root{self.key_count}.key"
        self.nodes[0].run_command("station", "install-key", self.certify_key("--rotate-root", self.next_root_key_path))

    def restore_backup(self, backup_path):
        """Kill the nodes, delete their data directories, restore `backup_path` on node 0 and start all nodes."""
        self.stop_servers(signal.SIGKILL)
        for node in self.nodes:
            shutil.rmtree(node.directory / "data")
        self.nodes[0].run_command("station", "restore", backup_path)
        self.start_servers()
        wait_until(
            lambda: self.nodes[0].get_operator_json("/operator/status")["consensus"]["needs_forced_recovery"], 15
        )

    def recover_station(self, *arguments, **options):
        return self.nodes[0].run_command("station", "recover", self.certify_key(), *arguments, **options)


def create_realm(name, owner_context, members=(), binary=None):
    """Create a realm, and return its id once each `(context, person_reference)` of `members` has posted to it."""
    realm = run_cli_json("realm", "create", name, "-c", owner_context, binary=binary)["realm"]
    for context, person_reference in members:
        retry_cli("invite", person_reference, realm, "-c", owner_context, binary=binary)
        retry_cli("post", realm, f"hello from {context}", "-c", context, binary=binary)
    return realm


def summarize_result(result):
    return f"status {result.returncode} ({(result.stderr or result.stdout).strip()[:300]})"


def run_case(run_scenario, expected):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_passed, actual = run_scenario()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if "--keep" in sys.argv:
            print(f"kept {WORK_DIRECTORY}", file=sys.stderr)
        else:
            shutil.rmtree(WORK_DIRECTORY)
    print(f"expected: {expected}")
    print(f"got: {actual}")
    sys.exit(0 if has_passed else 1)
