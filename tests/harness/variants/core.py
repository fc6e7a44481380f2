"""Set-up shared by the scripts. Usage of each: `python3 NAME.py PROJECT [--control]`.

Exit status 1: the fault exists. 0: it does not. 2: harness error.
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

PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
IS_CONTROL = "--control" in sys.argv
BINARY = Path(os.environ["REALMLOG_BINARY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-core-"))
PORT_RANGE = range(25000, 27000)
os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
processes = []
cleanup_callbacks = []
candidate_ports = random.sample(PORT_RANGE, len(PORT_RANGE))
start_time = time.monotonic()


def log_progress(message):
    print(f"[{time.monotonic() - start_time:6.1f} s] {message}", file=sys.stderr, flush=True)


def allocate_port():
    """Return an unused loopback port in PORT_RANGE."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            return port


def run_program(*arguments, check=True, timeout=120, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=timeout, **options)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def run_cli(*arguments, **options):
    return run_program(BINARY, *arguments, **options)


def start_process(command, log_name, **options):
    options.setdefault("stdout", open(log_name, "a"))
    processes.append(subprocess.Popen(list(map(str, command)), stderr=open(log_name, "a"), **options))
    return processes[-1]


def wait_until(predicate, timeout_seconds, description=None, interval_seconds=0.2):
    """Return the first true result of `predicate`. On a timeout, raise if `description` is given."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if result:
            return result
        if time.monotonic() > deadline:
            if description:
                raise RuntimeError(f"timeout after {timeout_seconds} s: {description}")
            return result
        time.sleep(interval_seconds)


class Node:
    def __init__(self, directory, data_directory=None):
        self.directory = Path(directory).absolute()
        self.name = self.directory.name
        self.data_directory = Path(data_directory or self.directory / "data")
        self.log_path = WORK_DIRECTORY / f"{self.name}.log"
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"
        self.process = None

    def start_server(self, *arguments, prefix=(), **options):
        command = [*prefix, BINARY, "server", "--config", self.directory, *arguments]
        self.process = start_process(command, self.log_path, **options)

    def stop_server(self):
        self.process.terminate()
        self.process.wait()

    def kill_server(self):
        self.process.kill()
        self.process.wait()

    def is_running(self):
        return self.process.poll() is None

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, **options)

    def wait_until_ready(self, timeout_seconds=30):
        wait_until(self.is_ready, timeout_seconds, f"{self.name} is ready")

    def is_ready(self):
        try:
            return urllib.request.urlopen(f"{self.url}/ready", timeout=2).status == 200
        except OSError:
            return False

    def get_operator_document(self, path, timeout_seconds=3):
        """Return the JSON document of `/operator/PATH`, or None if the node does not answer."""
        if not hasattr(self, "operator_token"):
            self.operator_token = (self.directory / "identity/operator.token").read_text().strip()
        request = urllib.request.Request(
            f"{self.url}/operator/{path}", headers={"authorization": f"Bearer {self.operator_token}"}
        )
        try:
            return json.load(urllib.request.urlopen(request, timeout=timeout_seconds))
        except OSError:
            return None

    def get_replica_status(self):
        """Return the Raft replica's status, or an empty dictionary if the node does not answer."""
        return find_mapping(self.get_operator_document("status"), "needs_forced_recovery") or {}

    def is_leader(self):
        return self.get_replica_status().get("health", {}).get("role") == "leader"

    def read_log(self):
        return self.log_path.read_text()

    def list_thread_ids(self, thread_name):
        paths = Path(f"/proc/{self.process.pid}/task").glob("*/comm")
        thread_ids = []
        for path in paths:
            with contextlib.suppress(OSError):
                if path.read_text().strip() == thread_name:
                    thread_ids.append(int(path.parent.name))
        return sorted(thread_ids)


def find_mapping(document, key):
    """Return the first nested dictionary of `document` that contains `key`."""
    if isinstance(document, dict):
        if key in document:
            return document
        for value in document.values():
            if result := find_mapping(value, key):
                return result
    return None


def add_node(nodes, node, name, settings=""):
    """Initialize `node` as the first node of the organization `name`, or join it to `nodes`."""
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
    if nodes:
        run_cli("node", "join", "--token", nodes[0].run_command("node", "invite").stdout.split()[0], *options)
    else:
        consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
        run_cli("init", "--consortium-key", consortium_key, "--key-directory", f"{name}-keys", *options)
    with open(node.directory / "node.toml", "a") as file:
        file.write("\n" + settings + "\n")
    node.start_server()
    node.wait_until_ready()
    nodes.append(node)


def create_organization(name, node_count=1, settings="", create_node=Node):
    """Start `node_count` nodes with `settings` in node.toml, and save a person's context under `name`."""
    if not Path("consortium.json").exists():
        run_cli("consortium", "create")
    nodes = []
    for index in range(node_count):
        add_node(nodes, create_node(f"{name}{index}"), name, settings)
    run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name)
    nodes[0].run_command("consortium", "join", "consortium.json")
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli("grant", "issue", "admin", "--root-key", f"{name}-keys/root.key", "-o", f"{name}-admin.json", *endpoints)
    run_cli("grant", "issue", "person", "--credential", f"{name}-admin.json", "-o", f"{name}.json", *endpoints)
    run_cli("context", "add", name, "--credential", f"{name}.json", *endpoints)
    return nodes


def find_leader(nodes, timeout_seconds=20):
    return wait_until(
        lambda: next((node for node in nodes if node.is_running() and node.is_leader()), None),
        timeout_seconds,
        "a leader is elected",
    )


def create_shared_realm(realm_name, owner="alpha", member="beta"):
    """Create a realm at `owner`, and return its id once the person of `member` has posted to it."""
    run_cli("realm", "create", realm_name, "-c", owner)
    person = run_cli("whoami", "-c", member).stdout.splitlines()[0]
    wait_until(
        lambda: run_cli("invite", person, realm_name, "-c", owner, check=False).returncode == 0,
        20,
        "the invitation commits",
    )
    wait_until(
        lambda: run_cli("realm", "accept", realm_name, "-c", member, check=False).returncode == 0,
        20,
        "the realm is accepted",
    )
    run_cli("post", realm_name, "hello", "-c", member)
    return get_realm_id(realm_name, owner)


def get_realm_id(realm_name, context):
    return find_mapping(json.loads(run_cli("realm", "show", realm_name, "-c", context, "--json").stdout), "id")["id"]


def post_lines(realm_name, context, lines, *arguments, **options):
    return run_cli(
        "post",
        realm_name,
        "--lines",
        "--file",
        "-",
        "-c",
        context,
        *arguments,
        input="\n".join(lines) + "\n",
        **options,
    )


def list_files_containing(directory, marker):
    return [path for path in Path(directory).rglob("*") if path.is_file() and marker.encode() in path.read_bytes()]


class LoopVolume:
    """An ext4 file system on a loop device. It needs root."""

    def __init__(self, name, size_mib, mkfs_options=()):
        self.image_path, self.mount_path = WORK_DIRECTORY / f"{name}.img", WORK_DIRECTORY / f"{name}-volume"
        self.mount_path.mkdir()
        with open(self.image_path, "wb") as file:
            file.truncate(size_mib << 20)
        run_program(
            "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=1,lazy_journal_init=1", *mkfs_options, self.image_path
        )
        self.mount_volume()
        cleanup_callbacks.append(self.remove_volume)

    def mount_volume(self):
        run_program("mount", "-o", "loop,noinit_itable", self.image_path, self.mount_path)

    def unmount_volume(self):
        wait_until(
            lambda: run_program("umount", self.mount_path, check=False).returncode == 0, 20, "the volume is unmounted"
        )

    def remove_volume(self):
        if os.path.ismount(self.mount_path):
            self.unmount_volume()


def run_case(run_scenario, expected):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_status = 2
    try:
        has_passed, actual = run_scenario()
        print(f"expected: {expected}")
        print(f"got: {actual}")
        exit_status = 0 if has_passed else 1
    except Exception:
        traceback.print_exc()
    finally:
        for process in processes:
            process.kill()
        for callback in [callback for callback in cleanup_callbacks if getattr(callback, "is_early", False)]:
            callback()
        for process in processes:
            process.wait()
        for callback in reversed(cleanup_callbacks):
            callback()
        os.chdir("/")
        if log_directory := os.getenv("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in WORK_DIRECTORY.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(WORK_DIRECTORY)
    sys.exit(exit_status)
