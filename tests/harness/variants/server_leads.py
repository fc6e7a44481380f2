"""Set-up shared by the cases. Each takes the project directory, and exits with status 1 while its fault exists."""

import collections
import contextlib
import glob
import json
import os
import random
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
SCRIPT_DIRECTORY = Path(__file__).resolve().parent.parent / "programs"
IS_CONTROL = "--control" in sys.argv
BINARY = Path(os.environ["REALMLOG_BINARY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
processes, mount_points, port_reservations = [], [], []
candidate_ports = random.sample(range(17000, 19000), 2000)
START_TIME = time.monotonic()


def log_progress(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", file=sys.stderr, flush=True)


def allocate_port():
    """Return an unused loopback port in 17000-18999."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            # Keeps concurrent cases from choosing the same port.
            reservation = socket.socket(socket.AF_UNIX)
            reservation.bind(f"\0realmlog-repro-port-{port}")
            port_reservations.append(reservation)
            return port


def run_cli(*arguments, check=True, timeout=150, **options):
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def run_json(*arguments, **options):
    return json.loads(run_cli(*arguments, "--json", **options).stdout)


def wait_until(predicate, timeout_seconds, description=None, interval_seconds=0.25):
    """Return the first true result of `predicate`. At the timeout, raise if `description` is given."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            if description:
                raise RuntimeError(f"{description}: not satisfied within timeout_seconds={timeout_seconds}")
            break
        time.sleep(interval_seconds)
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
        self.base_configuration = None

    def write_configuration(self, tables):
        """Replace the tables that follow the generated keys of node.toml."""
        path = self.directory / "node.toml"
        self.base_configuration = self.base_configuration or path.read_text().split("[archive]")[0]
        path.write_text(f"{self.base_configuration}worker_threads = 2\n{tables}")

    def start_server(self, **options):
        command = [BINARY, "server", "--config", self.directory]
        self.process = start_process(command, f"{self.directory}.log", **options)

    def stop_server(self):
        self.process.terminate()
        self.process.wait()

    def kill_server(self):
        self.process.kill()
        self.process.wait()

    def restart_server(self, tables=None):
        self.stop_server()
        if tables is not None:
            self.write_configuration(tables)
        self.start_server()
        self.wait_until_ready()

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, **options)

    def wait_until_ready(self, timeout_seconds=30, check=True):
        return self.run_command("node", "status", "--wait", timeout_seconds, check=check)

    def get_operator_json(self, path):
        token = (self.directory / "identity/operator.token").read_text().strip()
        request = urllib.request.Request(f"{self.url}/operator{path}", headers={"authorization": f"Bearer {token}"})
        with urllib.request.urlopen(request, timeout=10) as response:
            return json.load(response)

    def get_disk_usage(self):
        usage = self.get_operator_json("/disk")
        usage["used_bytes"] = sum(usage[f"{name}_bytes"] for name in ("raft", "governed", "mirror", "other"))
        return usage


def create_organization(name, node_count=1, tables=""):
    """Start `node_count` nodes with `tables` in node.toml, and save a person's context under `name`."""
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
        node.write_configuration(tables)
        node.start_server()
        node.wait_until_ready()
    run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name)
    nodes[0].run_command("consortium", "join", "consortium.json")
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli("grant", "issue", "admin", "--root-key", f"{name}-keys/root.key", "-o", f"{name}-admin.json", *endpoints)
    run_cli("grant", "issue", "person", "--credential", f"{name}-admin.json", "-o", f"{name}.json", *endpoints)
    run_cli("context", "add", name, "--credential", f"{name}.json", *endpoints)
    return nodes


def create_archive_table(directory, interval="2s"):
    Path(directory).mkdir(exist_ok=True)
    return f'[archive]\ndirectory = "{Path(directory).resolve()}"\ninterval = "{interval}"\n'


def get_person_reference(context):
    return run_cli("whoami", "-c", context).stdout.splitlines()[0]


def invite_person(context, circle, inviter, *options):
    """Add the person of `context` to `circle`, and return once their node serves the realm by its name."""
    arguments = ["invite", get_person_reference(context), circle, "-c", inviter, *options]
    wait_until(lambda: run_cli(*arguments, check=False).returncode == 0, 20, f"invitation of {context}")
    realm = circle.split("/")[0]

    def accept_realm():
        run_cli("realm", "accept", realm, "-c", context, check=False)
        return run_cli("realm", "show", realm, "-c", context, check=False).returncode == 0

    wait_until(accept_realm, 60, f"{context} holds realm {realm}")


def post_filler(circle, context, byte_count, line_bytes=16384):
    """Post about `byte_count` bytes to `circle`, 1 MiB per command, and retry while the station is full."""
    lines = ("f" * line_bytes + "\n") * ((1 << 20) // line_bytes)
    for _ in range(max(1, byte_count >> 20)):
        run_cli("post", circle, "--lines", "--file", "-", "-c", context, "--retry-timeout", "60s", input=lines)


def find_files_with(directory, marker):
    """Return the files below `directory` that contain `marker`."""
    paths = []
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            if path.is_file() and marker.encode() in path.read_bytes():
                paths.append(path)
    return paths


def recover_station(nodes, name, *options, **run_options):
    suffix = time.monotonic_ns()
    wait_until(
        lambda: (
            nodes[0].run_command("station", "request-key", "--output", f"request-{suffix}.json", check=False).returncode
            == 0
        ),
        30,
        "station request-key",
    )
    run_cli(
        "station",
        "certify",
        f"request-{suffix}.json",
        "--root-key",
        f"{name}-keys/root.key",
        "--counter",
        int(time.time()) % 1_000_000,
        "--output",
        f"key-{suffix}.json",
    )
    return nodes[0].run_command("station", "recover", f"key-{suffix}.json", *options, **run_options)


def find_leader(nodes):
    def get_leader():
        for node in nodes:
            with contextlib.suppress(OSError):
                if node.get_operator_json("/status")["is_leader"]:
                    return node

    return wait_until(get_leader, 30, "a leader")


def read_body_status(realm, event_id, context, node=None):
    """Return the event's `body_status`, or the error code of the read."""
    endpoint = ["--endpoint", node.url] if node else []
    result = run_cli(
        "events", realm, "--id", event_id, "-c", context, "--json", "--retry-timeout", "10s", *endpoint, check=False
    )
    return (
        json.loads(result.stderr)["error"]["code"]
        if result.returncode
        else json.loads(result.stdout)["event"]["body_status"]
    )


def get_doctor_line(node, name):
    lines = node.run_command("doctor", check=False).stdout.splitlines()
    return next((" ".join(line.split()) for line in lines if line.split()[1:2] == [name]), None)


def measure_directory(directory):
    byte_count = 0
    for path in Path(directory).rglob("*"):
        with contextlib.suppress(OSError):
            byte_count += path.stat().st_size if path.is_file() else 0
    return byte_count


def mount_file_system(directory, *arguments):
    """Mount at `directory`, which needs root. `run_case` unmounts it."""
    Path(directory).mkdir(exist_ok=True)
    subprocess.run(["mount", *arguments, directory], check=True)
    mount_points.append(directory)


def unmount_file_system(directory):
    subprocess.run(["umount", directory], check=True)
    mount_points.remove(directory)


def set_clock_offset(node, offset):
    Path("clock-offset.new").write_text(offset + "\n")
    os.replace("clock-offset.new", f"{node.directory}.clock-offset")


def create_faketime_environment(node):
    patterns = [os.getenv("LIBFAKETIME", ""), "/usr/lib/*/faketime/libfaketimeMT.so.1"]
    libraries = [path for pattern in patterns for path in glob.glob(pattern)]
    if not libraries:
        raise RuntimeError("libfaketimeMT.so.1 was not found; install libfaketime or set LIBFAKETIME")
    set_clock_offset(node, "+0")
    return dict(
        os.environ,
        LD_PRELOAD=libraries[0],
        FAKETIME_TIMESTAMP_FILE=str(WORK_DIRECTORY / f"{node.directory}.clock-offset"),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        NO_FAKE_STAT="1",
        FAKETIME_DISABLE_SHM="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )


def post_from_agents(node, name, realm_id, post_count, agent_count, body_bytes):
    """Run agent_load.py with the SDK's virtual environment, or else with this interpreter."""
    interpreters = [PROJECT_DIRECTORY / "sdk/python/.venv/bin/python", Path(sys.executable)]
    environment = dict(os.environ, PYTHONPATH=str(PROJECT_DIRECTORY / "sdk/python/src"), PYTHONDONTWRITEBYTECODE="1")
    arguments = [node.url, f"{name}.json", realm_id, post_count, agent_count, body_bytes]
    command = [next(path for path in interpreters if path.exists()), SCRIPT_DIRECTORY / "agent_load.py", *arguments]
    subprocess.run(list(map(str, command)), env=environment, check=True, timeout=150)


def sample_disk_usage(node):
    """Return a list to which a thread appends the MiB that the node's data directory occupies, every 50 ms."""
    sizes = []

    def append_sizes():
        while output := subprocess.run(["du", "-sk", node.directory / "data"], capture_output=True, text=True).stdout:
            sizes.append(int(output.split()[0]) / 1024)
            time.sleep(0.05)

    threading.Thread(target=append_sizes, daemon=True).start()
    wait_until(lambda: sizes, 10, "the first sample")
    return sizes


def summarize_result(result):
    return f"status {result.returncode} ({' '.join((result.stdout + result.stderr).split())[:300]})"


def count_body_statuses(circle, context, node=None, *options):
    """Return the number of posts per `body_status`, or the error code of the read."""
    endpoint = ["--endpoint", node.url] if node else []
    result = run_cli(
        "events",
        circle,
        "--action",
        "message.post",
        "--limit",
        10000,
        "-c",
        context,
        "--json",
        "--retry-timeout",
        "10s",
        *endpoint,
        *options,
        check=False,
    )
    if result.returncode:
        return json.loads(result.stderr)["error"]["code"]
    return dict(collections.Counter(event["body_status"] for event in json.loads(result.stdout)["events"]))


def post_lines(circle, context, prefix, line_count):
    run_cli(
        "post",
        circle,
        "--lines",
        "--file",
        "-",
        "-c",
        context,
        input="".join(f"{prefix}-{index}\n" for index in range(line_count)),
    )


def make_leader(nodes, target):
    """Kill and start the leader until `target` leads."""
    for _ in range(12):
        if (leader := find_leader(nodes)) is target:
            return
        leader.kill_server()
        find_leader([node for node in nodes if node is not leader])
        leader.start_server()
        leader.wait_until_ready()
    raise RuntimeError(f"{target.directory} did not become the leader in 12 restarts")


def run_case(run_scenario, expected):
    try:
        has_passed, actual = run_scenario()
    except Exception:
        traceback.print_exc()
        has_passed, actual = None, "a harness error"
    finally:
        for process in processes:
            process.kill()
            process.wait()
        for directory in list(mount_points):
            unmount_file_system(directory)
        if os.getenv("KEEP_WORK_DIRECTORY"):
            log_progress(f"kept {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    print(f"expected: {expected}")
    print(f"got: {actual}")
    sys.exit(2 if has_passed is None else 0 if has_passed else 1)
