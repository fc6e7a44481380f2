"""Shared set-up. Each script takes the project directory as its first argument.

Exit status: 1 while the fault exists, 0 when it is gone, 2 on a harness error.
`--control` runs the same steps without the trigger.
"""

import contextlib
import glob
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

if len(sys.argv) < 2:
    print(f"usage: {sys.argv[0]} PROJECT_DIRECTORY [--control]", file=sys.stderr)
    sys.exit(2)
PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
IS_CONTROL = "--control" in sys.argv[2:]
BINARY = Path(os.environ["REALMLOG_BINARY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
for variable_name in [name for name in os.environ if name.startswith("REALMLOG_")]:
    del os.environ[variable_name]
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
processes = []
port_reservations = []
candidate_ports = random.sample(range(13000, 14000), 1000)


def allocate_port():
    """Return an unused loopback port in 13000-13999."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            # An abstract socket reserves the port against concurrent scripts until this one exits.
            reservation = socket.socket(socket.AF_UNIX)
            reservation.bind(f"\0realmlog-repro-port-{port}")
            port_reservations.append(reservation)
            return port


def run_cli(*arguments, check=True, **options):
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}")
    return result


def run_cli_json(*arguments, **options):
    return json.loads(run_cli("--json", *arguments, **options).stdout)


def start_process(command, log_name, **options):
    options.setdefault("stdout", open(log_name, "a"))
    processes.append(subprocess.Popen(list(map(str, command)), stderr=open(log_name, "a"), **options))
    return processes[-1]


def wait_until(predicate, timeout_seconds, description=None):
    """Poll `predicate`. On a timeout, raise if `description` is given, and otherwise return None."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            if description:
                raise RuntimeError(f"timeout of {timeout_seconds} s while waiting for {description}")
            return None
        time.sleep(0.3)
    return value


class Node:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"
        self.environment = None

    def start_server(self):
        command = [BINARY, "server", "--config", self.directory]
        self.process = start_process(command, f"{self.directory}.log", env=self.environment)

    def stop_server(self):
        self.process.terminate()
        self.process.wait()

    def restart_server(self):
        self.stop_server()
        self.start_server()
        self.wait_until_ready()

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, **options)

    def wait_until_ready(self, timeout_seconds=30, check=True):
        return self.run_command("node", "status", "--wait", timeout_seconds, check=check)

    def is_leader(self):
        with urllib.request.urlopen(f"{self.url}/v1/node", timeout=5) as response:
            return json.load(response)["is_leader"]

    def write_settings(self, settings):
        """Replace the tables that follow the generated keys of node.toml."""
        path, marker = self.directory / "node.toml", "\n# Test settings\n"
        path.write_text(path.read_text().split(marker)[0].split("[archive]")[0] + marker + settings)

    def enable_faketime(self):
        """From the next start, give this node's wall clock the offset of `set_clock_offset`."""
        patterns = [os.getenv("LIBFAKETIME", ""), "/usr/lib/*/faketime/libfaketimeMT.so.1"]
        libraries = [path for pattern in patterns for path in glob.glob(pattern)]
        if not libraries:
            raise RuntimeError("libfaketimeMT.so.1 was not found; install libfaketime or set LIBFAKETIME")
        self.set_clock_offset("+0")
        self.environment = dict(
            os.environ,
            LD_PRELOAD=libraries[0],
            FAKETIME_TIMESTAMP_FILE=str(WORK_DIRECTORY / f"{self.directory}.clock"),
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            NO_FAKE_STAT="1",
            FAKETIME_DISABLE_SHM="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
        )

    def set_clock_offset(self, offset):
        Path("clock.new").write_text(offset + "\n")
        os.replace("clock.new", f"{self.directory}.clock")


def create_organization(name, node_count=1, settings="", uses_faketime=False):
    """Start `node_count` nodes. Save the contexts `name`, a person's, and `name`-admin."""
    if not Path("consortium.json").exists():
        run_cli("consortium", "create")
    consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
    nodes = [Node(f"{name}{index}") for index in range(node_count)]
    for node in nodes:
        options = [
            "--node-directory",
            node.directory,
            "--host",
            "127.0.0.1",
            "--peer-port",
            node.peer_port,
            "--client-port",
            node.client_port,
        ]
        if node is nodes[0]:
            run_cli("init", "--consortium-key", consortium_key, "--key-directory", f"{name}-keys", *options)
        else:
            run_cli("node", "join", "--token", nodes[0].run_command("node", "invite").stdout.split()[0], *options)
        node.write_settings(settings)
        if uses_faketime:
            node.enable_faketime()
        node.start_server()
        node.wait_until_ready()
    run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name)
    nodes[0].run_command("consortium", "join", "consortium.json")
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli("grant", "issue", "admin", "--root-key", f"{name}-keys/root.key", "-o", f"{name}-admin.json", *endpoints)
    run_cli("grant", "issue", "person", "--credential", f"{name}-admin.json", "-o", f"{name}.json", *endpoints)
    run_cli("context", "add", name, "--credential", f"{name}.json", *endpoints)
    run_cli("context", "add", f"{name}-admin", "--credential", f"{name}-admin.json", *endpoints)
    return nodes


def find_leader(nodes):
    return wait_until(lambda: next((node for node in nodes if node.is_leader()), None), 20, "a leader")


def get_person_reference(context):
    return run_cli("whoami", "-c", context).stdout.splitlines()[0]


def create_realm(name, context):
    """Return the id of the new realm."""
    return run_cli("realm", "create", name, "-c", context).stdout.split()[2]


def add_member(realm, owner_context, member_context):
    """Invite the person of `member_context` to the realm with id `realm`, and accept."""
    invitation = ["invite", get_person_reference(member_context), realm, "-c", owner_context]
    for arguments in (invitation, ["realm", "accept", realm, "-c", member_context]):
        wait_until(lambda: run_cli(*arguments, check=False).returncode == 0, 30, str(arguments))


def recover_station(node, organization, *certify_options):
    """Run the documented recovery on the running `node`, and return the result of `station recover`."""
    directory = Path(tempfile.mkdtemp(dir=WORK_DIRECTORY))
    request, key = directory / "request.json", directory / "key.json"
    wait_until(
        lambda: node.run_command("station", "request-key", "--output", request, check=False).returncode == 0,
        20,
        "station request-key",
    )
    run_cli(
        "station", "certify", request, "--root-key", f"{organization}-keys/root.key", "--output", key, *certify_options
    )
    return node.run_command("station", "recover", key, "--wait", 10, check=False)


def list_files_containing(directory, needle):
    paths = []
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file() and needle in path.read_bytes():
                paths.append(path)
    return paths


def run_case(run_scenario, expected):
    """`run_scenario` returns whether the behaviour is correct, and a description of it."""
    try:
        has_passed, actual = run_scenario()
        print(f"expected: {expected}")
        print(f"got: {actual}")
        exit_status = 0 if has_passed else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if os.getenv("KEEP_WORK_DIRECTORY"):
            print(f"work directory: {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    sys.exit(exit_status)
