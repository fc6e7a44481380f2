"""Set-up shared by the cases. Each takes the project directory, and exits with status 1 while its fault exists."""

import contextlib
import json
import os
import queue
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
IS_CONTROL = "--control" in sys.argv
BINARY = Path(os.environ["REALMLOG_BINARY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
for variable in [name for name in os.environ if name.startswith("REALMLOG_")]:
    del os.environ[variable]
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
processes, port_reservations = [], []
candidate_ports = random.sample(range(16200, 17000), 800)


def allocate_port():
    """Return an unused loopback port in 16200-16999."""
    while True:
        port = candidate_ports.pop()
        with contextlib.suppress(OSError):
            reservation = socket.socket()
            reservation.bind(("127.0.0.1", port))
            # The server may bind the port too, while another case's probe fails.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port_reservations.append(reservation)
            return port


def run_cli(*arguments, check=True, **options):
    result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120, **options)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def run_json(*arguments, **options):
    return json.loads(run_cli(*arguments, "--json", **options).stdout)


def wait_until(predicate, timeout_seconds, description, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"{description}: not satisfied within timeout_seconds={timeout_seconds}")
        time.sleep(interval_seconds)
    return result


class Link:
    """TCP proxies for peer ports. Bytes arrive after `delay_seconds`, and those sent during an outage after its end."""

    def __init__(self, delay_seconds):
        self.delay_seconds, self.is_up = delay_seconds, threading.Event()
        self.is_up.set()

    def add_listener(self, port, target_port):
        listener = socket.create_server(("127.0.0.1", port))

        def accept_connections():
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(("127.0.0.1", target_port))
                except OSError:
                    client.close()
                    continue
                for source, destination in ((client, server), (server, client)):
                    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chunks = queue.Queue()
                    threading.Thread(target=self.read_chunks, args=(source, chunks), daemon=True).start()
                    threading.Thread(target=self.write_chunks, args=(destination, chunks), daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def read_chunks(self, source, chunks):
        data = True
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            self.is_up.wait()
            chunks.put((time.monotonic() + self.delay_seconds, data))

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, data = chunks.get()
                time.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    return destination.shutdown(socket.SHUT_RDWR)
                destination.sendall(data)


class Node:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"

    def start_server(self):
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen([BINARY, "server", "--config", self.directory], stdout=log, stderr=log)
        processes.append(self.process)

    def stop_server(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, **options)

    def wait_until_ready(self, timeout_seconds=30):
        self.run_command("node", "status", "--wait", timeout_seconds)


def create_organization(name, node_count=1, configuration="", link=None):
    """Start `node_count` nodes with `configuration` appended to node.toml, and save a person's context under `name`."""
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
        text = (node.directory / "node.toml").read_text()
        if link:
            listen_port = allocate_port()
            link.add_listener(node.peer_port, listen_port)
            text = text.replace(f":{node.peer_port}", f":{listen_port}")
        (node.directory / "node.toml").write_text(text + configuration)
        node.start_server()
        node.wait_until_ready()
    run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name)
    nodes[0].run_command("consortium", "join", "consortium.json")
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli("grant", "issue", "admin", "--root-key", f"{name}-keys/root.key", "-o", f"{name}-admin.json", *endpoints)
    run_cli("grant", "issue", "person", "--credential", f"{name}-admin.json", "-o", f"{name}.json", *endpoints)
    run_cli("context", "add", name, "--credential", f"{name}.json", *endpoints)
    return nodes


def run_case(function):
    """Exit with status 1 if `function` returns different expected and actual values, and with 2 if it raises."""
    try:
        expected, actual = function()
        print(f"expected: {expected}\ngot: {actual}")
        status = int(expected != actual)
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if "--keep" in sys.argv:
            print(f"work directory: {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    sys.exit(status)


def create_shared_realm():
    """Create the realm `project` at alpha with beta's person as a writer. Return its id and that person."""
    identity = run_json("whoami", "-c", "beta")["identity"]
    bob = f"{identity['person']}@beta" if isinstance(identity, dict) else identity
    run_cli("realm", "create", "project", "-c", "alpha")
    realm = run_json("realm", "show", "project", "-c", "alpha")["id"]
    wait_until(
        lambda: run_cli("invite", bob, "project", "-c", "alpha", check=False).returncode == 0, 30, "alpha knows beta"
    )
    wait_until(
        lambda: run_cli("realm", "show", realm, "-c", "beta", check=False).returncode == 0, 30, "beta has the realm"
    )
    return realm, bob
