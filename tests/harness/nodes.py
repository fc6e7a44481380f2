"""One server process, with its node directory and its HTTP API."""

import contextlib
import http.client
import json
import signal
import urllib.request
from pathlib import Path

from harness.child_processes import start_process
from harness.cli import build_cli_command, retry_cli, run_cli
from harness.ports import allocate_port
from harness.waiting import wait_until

default_server_options = []


class Node:
    def __init__(self, directory, binary=None):
        self.directory, self.binary = Path(directory), binary
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"
        self.worker_threads, self.process_options, self.server_options = 2, {}, list(default_server_options)
        self.base_configuration = self.process = None

    @property
    def name(self):
        return self.directory.name

    @property
    def data_directory(self):
        return self.directory.absolute() / "data"

    @property
    def log_path(self):
        return Path(f"{self.name}.log")

    def list_setup_options(self):
        """Return the options of `init` and `node join` that select this node's directory and addresses."""
        ports = ["--peer-port", self.peer_port, "--client-port", self.client_port]
        return ["--node-directory", self.directory, "--host", "127.0.0.1", *ports]

    def write_configuration(self, tables):
        """Replace the tables that follow the generated keys of node.toml."""
        path = self.directory / "node.toml"
        self.base_configuration = self.base_configuration or path.read_text().split("[archive]")[0]
        thread_setting = f"worker_threads = {self.worker_threads}\n" if self.worker_threads else ""
        path.write_text(f"{self.base_configuration}{thread_setting}{tables}")

    def move_peer_listener(self):
        """Listen on a new port from the next start, and return it. A proxy can then bind the published `peer_port`."""
        listen_port, path = allocate_port(), self.directory / "node.toml"
        addresses = f":{self.peer_port}", f":{listen_port}"
        path.write_text(path.read_text().replace(*addresses))
        self.base_configuration = self.base_configuration.replace(*addresses)
        return listen_port

    def start_server(self, *arguments, prefix=(), **options):
        """Start the server as an argument of the command `prefix`. `options` override `process_options` for Popen."""
        arguments = ["--config", self.directory, *self.server_options, *arguments]
        command = build_cli_command("server", *arguments, binary=self.binary)
        self.process = start_process([*prefix, *command], self.log_path, **self.process_options | options)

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

    def retry_command(self, *arguments, **options):
        return retry_cli(*arguments, "--config", self.directory, binary=self.binary, **options)

    def wait_until_listening(self):
        self.retry_command("node", "status")

    def wait_until_ready(self, timeout_seconds=30, check=True):
        return self.run_command("node", "status", "--wait", timeout_seconds, check=check)

    def is_running(self):
        return self.process.poll() is None

    def is_ready(self):
        return self.send_request("GET", "/ready", timeout=2)[0] == 200

    def is_leader(self):
        return (self.try_get_operator_json("/status") or {}).get("is_leader", False)

    def send_request(self, method, path, body=None, headers=None, timeout=30):
        """Return the status and the body of the response. Status 0 means a transport error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.client_port, timeout=timeout)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"code": type(error).__name__}).encode()
        finally:
            connection.close()

    def get_operator_headers(self):
        return {"authorization": f"Bearer {(self.directory / 'identity/operator.token').read_text().strip()}"}

    def get_operator_json(self, path, timeout_seconds=10):
        """Return the document of `GET /operator{path}`."""
        request = urllib.request.Request(f"{self.url}/operator{path}", headers=self.get_operator_headers())
        with urllib.request.urlopen(request, timeout=timeout_seconds) as response:
            return json.load(response)

    def try_get_operator_json(self, path):
        """Return the document of `GET /operator{path}`, or None if the node does not serve it within 3 s."""
        with contextlib.suppress(OSError):
            return self.get_operator_json(path, 3)

    def get_replica_status(self):
        """Return the Raft replica's status, or an empty dictionary if the node does not answer."""
        return (self.try_get_operator_json("/status") or {}).get("consensus", {})

    def get_disk_usage(self):
        usage = self.get_operator_json("/disk")
        usage["used_bytes"] = sum(usage[f"{name}_bytes"] for name in ("raft", "governed", "mirror", "other"))
        return usage

    def get_resident_mib(self, field="RssAnon"):
        """Return `field` of /proc/PID/status. The default excludes mapped files."""
        fields = dict(line.split(":", 1) for line in Path(f"/proc/{self.process.pid}/status").read_text().splitlines())
        return int(fields[field].split()[0]) // 1024

    def list_thread_ids(self, thread_name=None):
        thread_ids = []
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/comm"):
            with contextlib.suppress(OSError):
                if thread_name in (None, path.read_text().strip()):
                    thread_ids.append(int(path.parent.name))
        return sorted(thread_ids)

    def read_log(self):
        return self.log_path.read_text()


def list_endpoint_options(nodes):
    return ["--endpoint", ",".join(node.url for node in nodes)]


def start_servers(nodes):
    for node in nodes:
        node.start_server()
    for node in nodes:
        node.wait_until_listening()


def stop_servers(nodes, signal_number=signal.SIGTERM):
    for node in nodes:
        node.process.send_signal(signal_number)
    for node in nodes:
        node.process.wait()


def find_leader(nodes, timeout_seconds=30):
    return wait_until(lambda: next(filter(Node.is_leader, nodes), None), timeout_seconds, "a leader", 0.1)


def make_leader(nodes, target):
    """Kill and start the leader until `target` leads.

    Among equal logs, the Raft ids decide who succeeds a killed leader, so one node never does. After four attempts in
    a station of three, the third node therefore misses an election, which leaves `target` with the longer log.
    """
    for attempt_index in range(12):
        if (leader := find_leader(nodes)) is target:
            return
        if attempt_index >= 4 and len(nodes) == 3:
            (third,) = (node for node in nodes if node not in (leader, target))
            third.stop_server()
            leader.kill_server()
            leader.start_server()
            leader.wait_until_ready()
            target.wait_until_ready()
            leader.kill_server()
            third.start_server()
        else:
            leader.kill_server()
        find_leader([node for node in nodes if node is not leader])
        leader.start_server()
        leader.wait_until_ready()
    raise RuntimeError(f"{target.directory} did not become the leader in 12 restarts")


def get_doctor_line(node, name):
    lines = node.run_command("doctor", check=False).stdout.splitlines()
    return next((" ".join(line.split()) for line in lines if line.split()[1:2] == [name]), None)


def wait_for_realm_finding(node, text):
    """Return whether `doctor` at `node` reports `text` for the realms within 20 s, and its line."""
    has_text = wait_until(lambda: text in (get_doctor_line(node, "realms") or ""), 20, interval_seconds=1)
    return has_text, get_doctor_line(node, "realms")
