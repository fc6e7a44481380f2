"""The console must work while one of three nodes behind a TCP load balancer is paused.

The access server's only endpoint is HAProxy, which passes TLS through and checks `/ready`. The node that has the
console's connection is paused. In the control another node is paused.
"""

import signal
import socket
import time
from pathlib import Path

from harness import IS_CONTROL, Organization, allocate_port, run_case, start_process, wait_until
from harness.load_balancers import wait_for_listener
from harness.scenarios.console_over_tls import create_tls_access_server, read_node_through_console, start_with_endpoint

RECOVERY_TIMEOUT_SECONDS = 90


def start_tcp_balancer(nodes):
    """Return the URL of a load balancer that selects the first of `nodes` that is ready."""
    port = allocate_port()
    servers = "".join(f"server {node.name} 127.0.0.1:{node.client_port}\n" for node in nodes)
    Path("haproxy.cfg").write_text(
        "global\nnbthread 1\nmaxconn 1000\nstats socket unix@haproxy.sock\nlisten realmlog\nmode tcp\nbalance first\n"
        "option httpchk GET /ready\ndefault-server check check-ssl verify none inter 500ms fall 1 maxconn 100\n"
        "timeout check 5s\n"
        f"timeout connect 5s\ntimeout client 50s\ntimeout server 50s\nbind 127.0.0.1:{port}\n{servers}"
    )
    start_process(["haproxy", "-db", "-f", "haproxy.cfg"], "haproxy.log")
    wait_for_listener(port)
    return f"https://127.0.0.1:{port}"


def get_balancer_status(node):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect("haproxy.sock")
        connection.sendall(b"show stat\n")
        rows = [line.split(",") for line in connection.makefile()]
    return next(row[rows[0].index("status")] for row in rows if row[1:2] == [node.name])


def run_scenario():
    alpha = Organization("alpha", 3)
    server, url = create_tls_access_server(alpha), start_tcp_balancer(alpha.nodes)
    browser = start_with_endpoint(server, url)
    wait_until(lambda: get_balancer_status(alpha.nodes[0]) == "UP", 60, "the first node is in service")
    wait_until(lambda: read_node_through_console(browser, server).status == 200, 60, "the console has a connection")
    paused_node = alpha.nodes[2 if IS_CONTROL else 0]
    paused_node.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: get_balancer_status(paused_node) == "DOWN", 60, "the paused node is out of service")
    statuses, start_time = [], time.monotonic()

    def is_console_served():
        statuses.append(read_node_through_console(browser, server).status)
        return statuses[-1] == 200

    is_served = wait_until(is_console_served, RECOVERY_TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    return (
        is_served,
        f"the console's reads answered {statuses} in {seconds:.0f} s; /ready succeeds: {server.is_ready()}",
    )


run_case(run_scenario, f"a read of the console succeeds within {RECOVERY_TIMEOUT_SECONDS} s")
