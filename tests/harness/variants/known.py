"""Set-up shared by the cases.

Usage of each case: `python3 CASE.py PROJECT_DIRECTORY [--control]`. The exit status is 1 while the fault exists,
0 when it is gone and 2 after a harness error. `--control` leaves out the trigger.
"""

import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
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
BINARY_0_3_0 = os.environ.get("REALMLOG_BINARY_0_3_0")
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
processes, mount_points, port_reservations = [], [], []
candidate_ports = random.sample(range(30000, 32000), 2000)
START_TIME = time.monotonic()


def log_progress(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", file=sys.stderr, flush=True)


def allocate_port():
    """Return an unused loopback port in 30000-31999."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            # Keeps concurrent cases from choosing the same port.
            reservation = socket.socket(socket.AF_UNIX)
            reservation.bind(f"\0realmlog-repro-port-{port}")
            port_reservations.append(reservation)
            return port


def run_cli(*arguments, check=True, timeout=150, binary=None, **options):
    command = [binary or BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if not check and "--verbose" in sys.argv:
        log_progress(f"{' '.join(command[1:])[:160]}: {summarize_result(result, 700)}")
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
    def __init__(self, directory, binary=None):
        self.directory, self.binary = Path(directory), binary
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"
        self.base_configuration = None

    def write_configuration(self, tables):
        """Replace the tables that follow the generated keys of node.toml."""
        path = self.directory / "node.toml"
        self.base_configuration = self.base_configuration or path.read_text().split("[archive]")[0]
        path.write_text(f"{self.base_configuration}worker_threads = 2\n{tables}")

    def start_server(self, **options):
        command = [self.binary or BINARY, "server", "--config", self.directory]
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
        return run_cli(*arguments, "--config", self.directory, binary=self.binary, **options)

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


def create_organization(name, node_count=1, tables="", prepare_node=lambda node: None, binary=None):
    """Start `node_count` nodes with `tables` in node.toml, and save a person's context under `name`."""
    if not Path("consortium.json").exists():
        run_cli("consortium", "create")
    consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
    nodes = [Node(f"{name}{index}", binary) for index in range(node_count)]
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
            run_cli(
                "init", "--consortium-key", consortium_key, "--key-directory", f"{name}-keys", *options, binary=binary
            )
        else:
            run_cli(
                "node",
                "join",
                "--token",
                nodes[0].run_command("node", "invite").stdout.split()[0],
                *options,
                binary=binary,
            )
        node.write_configuration(tables)
        prepare_node(node)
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


def certify_key(node, name):
    """Run `station request-key` and `station certify`, and return the path of the new key file."""
    suffix = time.monotonic_ns()
    retry_cli("station", "request-key", "--output", f"request-{suffix}.json", "--config", node.directory)
    run_cli(
        "station",
        "certify",
        f"request-{suffix}.json",
        "--root-key",
        f"{name}-keys/root.key",
        "--output",
        f"key-{suffix}.json",
    )
    return f"key-{suffix}.json"


def restore_backup(node, backup_path):
    """Kill the only node of a station, replace its data directory by `backup_path` and start it."""
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", backup_path)
    node.start_server()
    retry_cli("node", "status", "--config", node.directory)
    wait_until(lambda: node.get_operator_json("/status")["consensus"]["needs_forced_recovery"], 15)


def recover_station(node, name, *options, **run_options):
    return node.run_command("station", "recover", certify_key(node, name), *options, **run_options)


def retry_cli(*arguments, timeout_seconds=30, **options):
    """Repeat a command until it exits with status 0, and raise its error after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (result := run_cli(*arguments, check=time.monotonic() > deadline, **options)).returncode:
        time.sleep(0.2)
    return result


def summarize_result(result, max_length=260):
    return f"status {result.returncode} ({' '.join((result.stderr or result.stdout).split())[:max_length]})"


def add_person(context, organization, nodes):
    """Enrol a person in `organization`, and save the credential `context`.json and the context `context`."""
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli(
        "grant", "issue", context, "--credential", f"{organization}-admin.json", "-o", f"{context}.json", *endpoints
    )
    run_cli("context", "add", context, "--credential", f"{context}.json", *endpoints)


def create_realm(name, owner_context, *member_contexts):
    """Create a realm, and return its id once each of `member_contexts` has posted to it."""
    realm = run_json("realm", "create", name, "-c", owner_context)["realm"]
    for context in member_contexts:
        invite_person(context, name, owner_context)
        retry_cli("post", realm, f"hello from {context}", "-c", context)
    return realm


def run_shell_script(shell, source, **variables):
    """Run `source` with `realmlog` in PATH, and return its standard output."""
    environment = dict(os.environ, PATH=f"{BINARY.parent}:{os.environ['PATH']}", **variables)
    return run_program([shell, "-c", source], env=environment)


def run_program(command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **{"timeout": 170, **options})
    if result.returncode:
        raise RuntimeError(f"{command[0]} exited with status {result.returncode}: {result.stderr[-3000:]}")
    return result.stdout.strip()


def run_python_client(source, *arguments):
    """Run `source` with the project's Python SDK, and return its standard output."""
    sdk_directory = PROJECT_DIRECTORY / "sdk/python"
    if not (sdk_directory / ".venv/bin/python").exists():
        run_program([sdk_directory / "install"], timeout=600)
    environment = dict(os.environ, PYTHONPATH=str(sdk_directory / "src"), PYTHONDONTWRITEBYTECODE="1")
    return run_program([sdk_directory / ".venv/bin/python", "-c", textwrap.dedent(source), *arguments], env=environment)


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
    wait_until(
        lambda: subprocess.run(["umount", directory], capture_output=True).returncode == 0, 20, f"umount {directory}"
    )
    mount_points.remove(directory)


class LoopVolume:
    """An ext4 file system on a loop device, which needs root. `commit=300` leaves journal commits to fsync."""

    def __init__(self, directory):
        self.directory, self.image_path = directory, f"{Path(directory).parts[0]}.img"
        with open(self.image_path, "wb") as image:
            image.truncate(1 << 30)
        run_program(["mkfs.ext4", "-q", "-m", 0, "-E", "lazy_itable_init=1,lazy_journal_init=1", self.image_path])
        self.mount_volume()

    def mount_volume(self):
        mount_file_system(self.directory, "-o", "loop,noinit_itable,commit=300", self.image_path)

    def copy_blocks(self):
        """Copy what has reached the device, which is what a power loss keeps."""
        run_program(["cp", "--sparse=always", self.image_path, f"{self.image_path}.snapshot"])

    def take_snapshot(self):
        assert os.path.ismount(self.directory)
        run_program(["fsfreeze", "--freeze", self.directory])
        try:
            self.copy_blocks()
        finally:
            run_program(["fsfreeze", "--unfreeze", self.directory])

    def restore_snapshot(self):
        unmount_file_system(self.directory)
        os.replace(f"{self.image_path}.snapshot", self.image_path)
        self.mount_volume()


def move_data_to_volume(node):
    """Put `data/` of a node that has not started yet on a new `LoopVolume`."""
    data_directory, saved_directory = node.directory / "data", Path(f"{node.directory}.saved-data")
    if data_directory.exists():
        data_directory.rename(saved_directory)
    volume = LoopVolume(data_directory)
    (data_directory / "lost+found").rmdir()
    if saved_directory.exists():
        shutil.copytree(saved_directory, data_directory, dirs_exist_ok=True)
    return volume


def transfer_realm(realm, target_node, owner_context):
    path = f"acceptance-{time.monotonic_ns()}.json"
    retry_cli("station", "accept-transfer", realm, "--output", path, "--config", target_node.directory)
    run_cli("realm", "transfer", path, "-c", owner_context)


def create_forked_transfer(transfer_count, post_count=1, is_member_unknown=False):
    """Return the realm and beta's node, which has reported after `post_count` posts at the recovered alpha.

    With `is_member_unknown`, the restored `identity/` precedes beta's admission, so the recovery does not ask it.
    """
    (node,), (member,) = create_organization("alpha"), [None] if is_member_unknown else create_organization("beta")
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    if is_member_unknown:
        shutil.copytree(node.directory / "identity", "alpha-identity")
        (member,) = create_organization("beta")
    invite_person("beta", "project", "alpha")
    for target in [] if IS_CONTROL else [member, node][:transfer_count]:
        transfer_realm(realm, target, "alpha")
        for _ in range(post_count):
            retry_cli("post", realm, "after a transfer", "-c", "beta")
    retry_cli("post", realm, "lost", "-c", "beta")

    member.stop_server()
    if is_member_unknown:
        node.kill_server()
        shutil.rmtree(node.directory / "identity")
        os.rename("alpha-identity", node.directory / "identity")
    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha", *[] if is_member_unknown else ["--wait", 2, "--skip-unreachable", "--reopen-all"])
    for _ in range(post_count):
        retry_cli("post", realm, "after the recovery", "-c", "alpha")
    member.start_server()
    wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60, "beta's report")
    return realm, member


def wait_for_realm_finding(node, text):
    """Return whether `doctor` at `node` reports `text` for the realms within 20 s, and its line."""
    has_text = wait_until(lambda: text in (get_doctor_line(node, "realms") or ""), 20, interval_seconds=1)
    return has_text, get_doctor_line(node, "realms")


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


def run_case(run_scenario, expected):
    """`run_scenario` returns whether the result is correct, and a description of the result."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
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
