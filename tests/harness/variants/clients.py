"""Set-up shared by the cases.

Usage of each case: `python3 CASE.py PROJECT_DIRECTORY [--control]`. The exit status is 1 while the fault exists,
0 when it is gone and 2 after a harness error. `--control` leaves out the trigger.
"""

import asyncio
import contextlib
import functools
import http.client
import http.server
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
import traceback
from pathlib import Path

PROJECT_DIRECTORY = Path(sys.argv[1]).resolve()
IS_CONTROL = "--control" in sys.argv[2:]
BINARY = Path(os.environ["REALMLOG_BINARY"])
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="realmlog-repro-"))
os.chdir(WORK_DIRECTORY)
os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "home"), REALMLOG_PASSPHRASE="repro-passphrase")
processes, port_reservations, partitioned_nodes = [], [], []
peer_stream_gates = []
candidate_ports = random.sample(range(21000, 23000), 2000)


def allocate_port():
    """Return an unused loopback port in 21000-22999. A bound socket reserves it, and a server can still bind it."""
    while True:
        port, reservation = candidate_ports.pop(), socket.socket()
        with contextlib.suppress(OSError):
            reservation.bind(("127.0.0.1", port))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port_reservations.append(reservation)
            return port


def run_cli(*arguments, check=True, **options):
    result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=120, **options)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def run_json(*arguments, **options):
    return json.loads(run_cli("--json", *arguments, **options).stdout)


def start_process(command, log_name, **options):
    options.setdefault("stdout", open(log_name, "a"))
    processes.append(subprocess.Popen(list(map(str, command)), stderr=open(log_name, "a"), **options))
    return processes[-1]


def wait_until(predicate, description, timeout_seconds=30):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout after {timeout_seconds} s while waiting for {description}")
        time.sleep(0.1)
    return result


class Node:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.peer_port, self.client_port = allocate_port(), allocate_port()
        self.url = f"http://127.0.0.1:{self.client_port}"

    def start_server(self):
        self.process = start_process([BINARY, "server", "--config", self.directory], f"{self.directory}.log")

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--config", self.directory, **options)

    def wait_until_ready(self):
        self.run_command("node", "status", "--wait", 60)

    def is_leader(self):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.client_port, timeout=5)) as connection:
            connection.request("GET", "/v1/node")
            return json.load(connection.getresponse())["is_leader"]


def is_socket_owner(node, local_port):
    """Return whether the node's process has a TCP socket with `local_port`."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    names = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{local_port:04X}")}
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(path) in names:
                return True
    return False


def start_peer_proxy(node):
    """Move the stopped node's peer listener behind a TCP proxy that discards the traffic of `partitioned_nodes`.

    Clearing an event of `peer_stream_gates` holds that stream's next chunk, and its later ones for 0.3 s more.
    """
    listen_port, path = allocate_port(), node.directory / "node.toml"
    path.write_text(path.read_text().replace(f":{node.peer_port}", f":{listen_port}"))

    async def copy_stream(reader, writer, is_cut):
        is_running = threading.Event()
        is_running.set()
        peer_stream_gates.append(is_running)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(1 << 18):
                if not is_running.is_set():
                    await asyncio.to_thread(is_running.wait)
                    writer.write(chunk)
                    await asyncio.sleep(0.3)
                    continue
                if not is_cut():
                    writer.write(chunk)

    async def serve_connection(reader, writer):
        is_source = functools.cache(lambda other: is_socket_owner(other, writer.get_extra_info("peername")[1]))
        is_cut = lambda: any(other is node or is_source(other) for other in partitioned_nodes)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", listen_port)
            await asyncio.gather(copy_stream(reader, node_writer, is_cut), copy_stream(node_reader, writer, is_cut))

    async def run_server():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", node.peer_port)).serve_forever()

    threading.Thread(target=asyncio.run, args=(run_server(),), daemon=True).start()


def create_organization(name, node_count=1, has_peer_proxies=False):
    """Start `node_count` nodes, and save a person's context as `name` and their credential as `name`.json."""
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
        if has_peer_proxies:
            start_peer_proxy(node)
        node.start_server()
        node.wait_until_ready()
    run_cli("consortium", "admit", f"{name}-keys/membership-request.json", "--name", name)
    nodes[0].run_command("consortium", "join", "consortium.json")
    endpoints = ["--endpoint", ",".join(node.url for node in nodes)]
    run_cli("grant", "issue", "admin", "--root-key", f"{name}-keys/root.key", "-o", f"{name}-admin.json", *endpoints)
    run_cli("grant", "issue", "person", "--credential", f"{name}-admin.json", "-o", f"{name}.json", *endpoints)
    run_cli("context", "add", name, "--credential", f"{name}.json", *endpoints)
    return nodes


def get_person_reference(context):
    return run_cli("whoami", "-c", context).stdout.splitlines()[0]


def create_shared_realm(realm_name, owner="alpha", guest="beta", role="writer"):
    """Create a realm at `owner`, and return its id once `guest` has accepted it and posted to it."""
    realm_id = run_json("realm", "create", realm_name, "-c", owner)["realm"]
    for arguments in (
        ["invite", get_person_reference(guest), realm_name, "--role", role, "-c", owner],
        ["realm", "accept", realm_id, "-c", guest],
        ["post", realm_name, "hello", "-c", guest],
    ):
        wait_until(lambda: run_cli(*arguments, check=False).returncode == 0, arguments)
    return realm_id


def transfer_realm(realm_id, node, name):
    node.run_command("station", "accept-transfer", realm_id, "--output", f"{name}-acceptance.json")
    run_cli("realm", "transfer", f"{name}-acceptance.json", "-c", "alpha")
    run_cli("post", "project", f"transferred to {name}", "-c", "alpha")


def start_nginx(*upstream_urls):
    """Start a reverse proxy with nginx's default settings, and return its URL."""
    binary = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
    if not binary:
        raise RuntimeError("nginx was not found in PATH")
    port = allocate_port()
    temporary_paths = "".join(
        f"{kind}_temp_path {kind}-temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    servers = "".join(f"server {url.removeprefix('http://')};" for url in upstream_urls)
    Path(f"nginx-{port}.conf").write_text(
        f"daemon off; master_process off; pid nginx-{port}.pid; events {{}} http {{ access_log off; {temporary_paths}"
        f"upstream nodes {{ {servers} }} server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; }} }} }}"
    )
    start_process([binary, "-e", "stderr", "-p", WORK_DIRECTORY, "-c", f"nginx-{port}.conf"], "nginx.log")
    time.sleep(1)
    return f"http://127.0.0.1:{port}"


def start_haproxy(nodes):
    """Start a round-robin HTTP load balancer with the timeouts of the project's tests, and return its URL."""
    binary = shutil.which("haproxy", path=os.environ["PATH"] + ":/usr/sbin")
    if not binary:
        raise RuntimeError("haproxy was not found in PATH")
    port = allocate_port()
    servers = "".join(f"server {node.directory} 127.0.0.1:{node.client_port}\n" for node in nodes)
    Path("haproxy.cfg").write_text(
        "global\nnbthread 1\nmaxconn 1000\nstats socket unix@haproxy.sock\nlisten realmlog\nmode http\nbalance roundrobin\n"
        f"timeout connect 5s\ntimeout client 50s\ntimeout server 50s\nbind 127.0.0.1:{port}\n{servers}"
    )
    start_process([binary, "-db", "-f", "haproxy.cfg"], "haproxy.log")
    time.sleep(1)
    return f"http://127.0.0.1:{port}"


def find_tunnel_node(nodes):
    """Return the node of HAProxy's only open stream."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect("haproxy.sock")
        connection.sendall(b"show sess\n")
        sessions = connection.makefile().read()
    (node,) = [node for node in nodes if f"srv={node.directory} " in sessions]
    return node


class FaultProxy:
    """An HTTP/1.1 reverse proxy that never changes a request or response. It does not support streams.

    `select_fault(path, body)` returns None to forward, "drop_response" to forward the request and close the
    connection, or "delay_request" to close the connection and keep the request for `deliver_delayed_requests`.
    """

    def __init__(self, node, select_fault=lambda path, body: None):
        self.node, self.select_fault, self.delayed_requests = node, select_fault, []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                headers = {
                    name: self.headers[name] for name in ("authorization", "content-type") if name in self.headers
                }
                request, fault = (self.command, self.path, body or None, headers), proxy.select_fault(self.path, body)
                if fault == "delay_request":
                    proxy.delayed_requests.append(request)
                else:
                    status, content = proxy.forward_request(*request)
                if fault:
                    self.close_connection = True
                    return
                self.send_response(status)
                self.send_header("content-length", len(content))
                self.end_headers()
                self.wfile.write(content)

            do_POST = do_GET

            def log_message(self, *arguments):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
        server.handle_error = lambda *arguments: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"

    def forward_request(self, method, path, body, headers):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.node.client_port, timeout=30)
        ) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()

    def deliver_delayed_requests(self):
        while self.delayed_requests:
            self.forward_request(*self.delayed_requests.pop(0))


class DelayingProxy(FaultProxy):
    """Holds each response to a batch while `may_respond` is clear."""

    may_respond = threading.Event()

    def forward_request(self, method, path, body, headers):
        response = super().forward_request(method, path, body, headers)
        if path == "/v1/batch":
            self.may_respond.wait()
        return response


class PlainBatchProxy(FaultProxy):
    """Drops the query of a compressed batch, which a node of version 0.2.0 ignores."""

    def forward_request(self, method, path, body, headers):
        return super().forward_request(method, path.removesuffix("?encoding=zlib"), body, headers)


def fail_first_batch(fault):
    """Return a `select_fault` function that applies `fault` to the first POST /v1/batch only."""
    faults = [fault]
    return lambda path, body: faults.pop() if path == "/v1/batch" and faults else None


class McpServer:
    def __init__(self, *arguments):
        self.process = start_process(
            [BINARY, "mcp", *arguments], "mcp.log", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.send_request(
            "initialize",
            {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "case", "version": "1"}},
        )
        print(
            json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}), file=self.process.stdin, flush=True
        )

    def send_request(self, method, parameters):
        print(
            json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}),
            file=self.process.stdin,
            flush=True,
        )
        return json.loads(self.process.stdout.readline())["result"]

    def call_tool(self, name, **arguments):
        return self.send_request("tools/call", {"name": name, "arguments": arguments})["structuredContent"]


def run_program(command, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **{"timeout": 150, **options})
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


def run_typescript_client(source, *arguments):
    """Run `source`, in which `realmlog` is the project's TypeScript SDK, and return its standard output."""
    sdk_directory = PROJECT_DIRECTORY / "sdk/typescript"
    if not (sdk_directory / "node_modules/tsx").exists():
        run_program(["npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"], cwd=sdk_directory, timeout=600)
    path = WORK_DIRECTORY / "client.mts"
    path.write_text(f'import * as realmlog from "{sdk_directory}/src/index.ts";\n{textwrap.dedent(source)}')
    return run_program(
        ["node", "--import", (sdk_directory / "node_modules/tsx/dist/loader.mjs").as_uri(), path, *arguments]
    )


def build_rust_client(name, source):
    """Build `source` against the project's Rust SDK in PROJECT/target/sdk-cases, and return the program's path."""
    crate_directory, target_directory = WORK_DIRECTORY / name, PROJECT_DIRECTORY / "target/sdk-cases"
    (crate_directory / "src").mkdir(parents=True)
    (crate_directory / "src/main.rs").write_text(source)
    shutil.copy(PROJECT_DIRECTORY / "Cargo.lock", crate_directory)
    (crate_directory / "Cargo.toml").write_text(
        f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n[dependencies]\n'
        f'realmlog-client = {{ path = "{PROJECT_DIRECTORY}/crates/realmlog-client" }}\n'
        'tokio = { version = "1", features = ["full"] }\n[workspace]\n[profile.dev]\ndebug = false\n'
    )
    run_program(
        ["cargo", "build", "--quiet", "--jobs", 3, "--target-dir", target_directory], cwd=crate_directory, timeout=900
    )
    return shutil.copy(target_directory / "debug" / name, WORK_DIRECTORY / f"{name}.bin")


def run_case(run_scenario, expected):
    """`run_scenario` returns whether the result is correct, and a description of the result."""
    exit_status = 2
    try:
        has_passed, actual = run_scenario()
        print(f"expected: {expected}")
        print(f"got: {actual}")
        exit_status = 0 if has_passed else 1
    except Exception:
        traceback.print_exc()
        for path in sorted(WORK_DIRECTORY.glob("*.log")):
            print(f"{path.name}: {path.read_text()[-300:]}", file=sys.stderr)
    finally:
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    sys.exit(exit_status)
