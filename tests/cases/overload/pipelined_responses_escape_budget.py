"""The unsent responses of pipelined submissions are not counted against the 128 MiB of api.md, "Overload".

Each of 60 connections sends a committed batch of 400 events 20 times with request ids, and reads no response.
The control has 10 connections, whose responses fit.
"""

import contextlib
import http.client
import select
import socket

from harness import IS_CONTROL, SigningOrganization, run_case

CONNECTION_COUNT = 10 if IS_CONTROL else 60
REQUEST_COUNT = 20
BUDGET_MIB = 128
# The kernel takes a part of each connection's output.
MAX_HELD_MIB = BUDGET_MIB * 3 // 2


def read_responses(connection):
    """Return the bytes in the bodies of all responses, or 0 if the node has closed `connection`."""
    byte_count = 0
    with contextlib.suppress(ConnectionError), connection.makefile("rb") as stream:
        for _ in range(REQUEST_COUNT):
            if not stream.readline():
                return 0
            byte_count += len(stream.read(int(http.client.parse_headers(stream).get("content-length") or 0)))
        return byte_count
    return 0


def run_scenario():
    organization = SigningOrganization("alpha")
    node, person = organization.nodes[0], organization.enrol_person("alice")
    realm = person.create_realm()
    events = [person.sign_post(realm, realm.id, b"") for _ in range(400)]
    person.commit_batch(events)
    payload = len(events).to_bytes(4, "little") + b"".join(event["bytes"] for event in events)
    if len(payload) > 128 << 10:
        raise RuntimeError(f"a body of {len(payload)} bytes is not pipelined")
    requests = b"".join(
        f"POST /v1/batch HTTP/1.1\r\nrealmlog-request-id: {index}\r\ncontent-length: {len(payload)}\r\n\r\n".encode()
        + payload
        for index in range(REQUEST_COUNT)
    )
    connections = []
    for _ in range(CONNECTION_COUNT):
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        connection.settimeout(60)
        connection.connect(("127.0.0.1", node.client_port))
        connection.sendall(b"GET /v1/pipeline HTTP/1.1\r\nconnection: upgrade\r\nupgrade: realmlog-pipeline\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 101")
        connection.sendall(requests)
        connections.append(connection)
        select.select([connection], [], [], 30)
        # Lets the station's queue drain, so that it sheds fewer requests.
        person.commit_batch(events * 10)
    byte_counts = [read_responses(connection) for connection in connections]
    held_mib = sum(byte_counts) >> 20
    return (
        held_mib <= MAX_HELD_MIB,
        f"{byte_counts.count(0)} connections were closed, and the others had {held_mib} MiB unread",
    )


run_case(run_scenario, f"connections are closed until about {BUDGET_MIB} MiB of responses are unread")
