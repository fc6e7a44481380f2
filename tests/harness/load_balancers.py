"""Starts nginx and HAProxy in front of nodes."""

import socket
from pathlib import Path

from harness.child_processes import start_process
from harness.environment import WORK_DIRECTORY
from harness.ports import allocate_port
from harness.waiting import wait_until


def wait_for_listener(port):
    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", port)) == 0

    wait_until(is_listening, 30, f"a listener on port {port}", 0.05)


def start_nginx(*upstream_urls):
    """Start a reverse proxy with nginx's default settings, and return its URL."""
    port = allocate_port()
    temporary_paths = "".join(
        f"{kind}_temp_path {kind}-temp;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    servers = "".join(f"server {url.removeprefix('http://')};" for url in upstream_urls)
    Path(f"nginx-{port}.conf").write_text(
        f"daemon off; master_process off; pid nginx-{port}.pid; events {{}} http {{ access_log off; {temporary_paths}"
        f"upstream nodes {{ {servers} }} server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; }} }} }}"
    )
    start_process(["nginx", "-e", "stderr", "-p", WORK_DIRECTORY, "-c", f"nginx-{port}.conf"], "nginx.log")
    wait_for_listener(port)
    return f"http://127.0.0.1:{port}"


def start_haproxy(nodes):
    """Start a round-robin HTTP load balancer with the timeouts of the project's tests, and return its URL."""
    port = allocate_port()
    servers = "".join(f"server {node.directory} 127.0.0.1:{node.client_port}\n" for node in nodes)
    Path("haproxy.cfg").write_text(
        "global\nnbthread 1\nmaxconn 1000\nstats socket unix@haproxy.sock\nlisten realmlog\nmode http\nbalance roundrobin\n"
        f"timeout connect 5s\ntimeout client 50s\ntimeout server 50s\nbind 127.0.0.1:{port}\n{servers}"
    )
    start_process(["haproxy", "-db", "-f", "haproxy.cfg"], "haproxy.log")
    wait_for_listener(port)
    return f"http://127.0.0.1:{port}"


def find_tunnel_node(nodes):
    """Return the node of HAProxy's only open stream."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect("haproxy.sock")
        connection.sendall(b"show sess\n")
        sessions = connection.makefile().read()
    (node,) = [node for node in nodes if f"srv={node.directory} " in sessions]
    return node
