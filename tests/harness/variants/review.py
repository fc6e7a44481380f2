"""Set-up shared by the cases. Each takes the project directory, and exits with status 1 while its fault exists."""

import contextlib
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
BINARY = Path(os.environ["REALMLOG_BINARY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
IS_CONTROL = "--control" in sys.argv[2:]
processes = []
candidate_ports = random.sample(range(14000, 15000), 1000)


def allocate_port():
    """Return an unused loopback port in 14000-14999."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            return port


def run_cli(*arguments, check=True, **options):
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def start_process(command, log_name, **options):
    options.setdefault("stdout", open(log_name, "a"))
    processes.append(subprocess.Popen(list(map(str, command)), stderr=open(log_name, "a"), **options))
    return processes[-1]


class Node:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"

    def start_server(self, *arguments, **options):
        command = [BINARY, "server", "--config", self.directory, *arguments]
        self.process = start_process(command, f"{self.directory}.log", **options)

    def stop_server(self):
        self.process.terminate()
        self.process.wait()

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, **options)

    def wait_until_ready(self, timeout_seconds=30, check=True):
        return self.run_command("node", "status", "--wait", timeout_seconds, check=check)


def create_organization(name, node_count=1):
    """Start `node_count` nodes, and save a person's context under `name`."""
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
        node.start_server()
        node.wait_until_ready()
    run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name)
    nodes[0].run_command("consortium", "join", "consortium.json")
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli("grant", "issue", "admin", "--root-key", f"{name}-keys/root.key", "-o", f"{name}-admin.json", *endpoints)
    run_cli("grant", "issue", "person", "--credential", f"{name}-admin.json", "-o", f"{name}.json", *endpoints)
    run_cli("context", "add", name, "--credential", f"{name}.json", *endpoints)
    return nodes


def run_python_client(source):
    """Run `source` with the project's Python SDK, which needs aiohttp and pynacl, and return its standard output."""
    interpreters = [PROJECT_DIRECTORY / "sdk/python/.venv/bin/python", Path(sys.executable)]
    environment = dict(os.environ, PYTHONPATH=str(PROJECT_DIRECTORY / "sdk/python/src"), PYTHONDONTWRITEBYTECODE="1")
    command = [next(path for path in interpreters if path.exists()), "-c", textwrap.dedent(source)]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
    if result.returncode:
        raise RuntimeError(f"the Python client exited with status {result.returncode}: {result.stderr}")
    return result.stdout.strip()


def get_person_reference(context):
    return run_cli("whoami", "-c", context).stdout.splitlines()[0]


def accept_invitation(realm, context):
    """Accept the invitation, on builds that have `realm accept`."""
    time.sleep(1)
    run_cli("realm", "accept", realm, "-c", context, check=False)


def create_shared_realm(realm_name):
    """Create a realm at alpha and return once beta's person has posted to it."""
    run_cli("realm", "create", realm_name, "-c", "alpha")
    for arguments in (
        ["invite", get_person_reference("beta"), realm_name, "-c", "alpha"],
        ["post", realm_name, "hello", "-c", "beta"],
    ):
        for attempt in range(50):
            if run_cli(*arguments, check=attempt == 49).returncode == 0:
                break
            time.sleep(0.2)
        accept_invitation(realm_name, "beta")


def wait_until(is_satisfied, description, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.25)


def restart_with_config(node, text):
    """Append `text` to the node.toml of `node`, and restart it."""
    node.stop_server()
    with open(node.directory / "node.toml", "a") as config_file:
        config_file.write(text)
    node.start_server()
    node.wait_until_ready()


def enable_archive(nodes, disk_budget="64 MiB"):
    """Give `nodes` a directory archive with 1 s rounds, and return that directory."""
    archive_directory = WORK_DIRECTORY / "archive"
    archive_directory.mkdir()
    for node in nodes:
        restart_with_config(
            node,
            f'\n[storage]\ndisk_budget = "{disk_budget}"\nmin_local_history = "1s"\n'
            f'[archive]\ndirectory = "{archive_directory}"\ninterval = "1s"\n',
        )
    return archive_directory


def post_message(circle, content, context="alpha", **options):
    """Post `content` and return the command's result, whose standard output is JSON."""
    return run_cli("post", circle, "--file", "-", "--json", "-c", context, input=content, **options)


def contains_text(directory, text):
    """Return whether a file below `directory` contains `text`."""
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            if text.encode() in path.read_bytes():
                return True
    return False


def run_case(run_scenario, expected):
    try:
        has_passed, actual = run_scenario()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if not os.getenv("KEEP_WORK_DIRECTORY"):
            shutil.rmtree(WORK_DIRECTORY)
    print(f"expected: {expected}")
    print(f"got: {actual}")
    sys.exit(0 if has_passed else 1)
