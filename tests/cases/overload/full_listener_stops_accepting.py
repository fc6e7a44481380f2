"""At its connection limit, a node can stop accepting connections although all open ones are idle.

The node has a limit of 1,024 open files, and so of 768 connections. Each connection sends one read that
searches 5,000 realms for a name or id prefix, and further clients connect while these reads wait. All connections then stay open and
idle, as in a connection pool. In the control each read is answered before the next client connects.
"""

import contextlib
import resource
import secrets
import socket
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire import protocol
from harness.wire.protocol import ZERO_HASH

FILE_LIMIT = 1024
CONNECTION_LIMIT = FILE_LIMIT // 4 * 3
EXTRA_CONNECTION_COUNT = 100
REALM_COUNT = 5_000
OBSERVATION_SECONDS = 30


def limit_open_files(node):
    node.process_options = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))}


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    organization = SigningOrganization("alpha", prepare_node=limit_open_files)
    node, person = organization.nodes[0], organization.enrol_person("alice")
    action = {
        "type": "realm.create",
        "station": organization.id,
        "owner": person.identity,
        "rules_version": 1,
        "predecessor": None,
    }
    for first in range(0, REALM_COUNT, 1000):
        names = (
            protocol.CIRCLE_DESCRIPTOR.encode({"secret": secrets.token_hex(32), "name": f"realm{index}"})
            for index in range(first, first + 1000)
        )
        person.commit_batch([person.sign_event(None, ZERO_HASH, action, name) for name in names])
    request = f"GET /v1/realms?reference=cafe HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {person.create_token()}\r\n\r\n".encode()

    def open_connection():
        return socket.create_connection(("127.0.0.1", node.client_port), timeout=30)

    def wait_for_response(connection):
        with contextlib.suppress(ConnectionError):
            connection.recv(1 << 16)

    connections = [open_connection() for _ in range(CONNECTION_LIMIT)]
    for index in range(CONNECTION_LIMIT + EXTRA_CONNECTION_COUNT):
        if index >= CONNECTION_LIMIT:
            time.sleep(0.002)
            connections.append(open_connection())
        connections[index].sendall(request)
        if IS_CONTROL:
            wait_for_response(connections[index])
    if not IS_CONTROL:
        for connection in connections[:CONNECTION_LIMIT]:
            wait_for_response(connection)
    time.sleep(2)
    start_time = time.monotonic()
    status, _ = node.send_request("GET", "/ready", timeout=OBSERVATION_SECONDS)
    seconds = time.monotonic() - start_time
    connections[CONNECTION_LIMIT - 1].sendall(b"GET /ready HTTP/1.1\r\nhost: node\r\n\r\n")
    old_status = connections[CONNECTION_LIMIT - 1].recv(1 << 16).split(b"\r\n")[0].decode()
    return status == 200, (
        f"a new connection gets {f'status {status}' if status else 'no answer'} in {seconds:.1f} s, "
        f"and an old connection gets {old_status!r}"
    )


run_case(run_scenario, "a new connection closes the longest idle one, and gets status 200 from /ready")
