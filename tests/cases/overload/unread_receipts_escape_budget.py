"""The unsent responses of `POST /v1/batch` are not counted against the 128 MiB of api.md, "Overload".

Each of 300 connections repeats one committed batch of 4,096 events, and does not read its receipts.
The control reads them.
"""

import http.client
import os
import socket
import time

from harness import IS_CONTROL, SigningOrganization, run_case

CONNECTION_COUNT = 300
BUDGET_MIB = 128
MAX_GROWTH_MIB = 4 * BUDGET_MIB


def run_scenario():
    organization = SigningOrganization("alpha")
    node, person = organization.nodes[0], organization.enrol_person("alice")
    realm = person.create_realm()
    events = [person.sign_post(realm, realm.id, b"") for _ in range(4096)]
    person.commit_batch(events)
    payload = len(events).to_bytes(4, "little") + b"".join(event["bytes"] for event in events)
    request = f"POST /v1/batch HTTP/1.1\r\nhost: node\r\ncontent-length: {len(payload)}\r\n\r\n".encode() + payload
    initial_mib, connections, response_bytes = node.get_resident_mib(), [], 0
    for _ in range(CONNECTION_COUNT):
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        connection.settimeout(30)
        connection.connect(("127.0.0.1", node.client_port))
        connection.sendall(request)
        connections.append(connection)
        response = http.client.HTTPResponse(connection)
        response.begin()
        response_bytes += response.length
        if IS_CONTROL:
            response.read()
    time.sleep(10)
    growth_mib = node.get_resident_mib() - initial_mib
    descriptor_count = len(os.listdir(f"/proc/{node.process.pid}/fd"))
    return growth_mib <= MAX_GROWTH_MIB, (
        f"10 s after {CONNECTION_COUNT} responses of {response_bytes >> 20} MiB in all, resident memory "
        f"has grown by {growth_mib} MiB, and the node has {descriptor_count} descriptors"
    )


run_case(
    run_scenario,
    f"stalled connections are closed at {BUDGET_MIB} MiB, and resident memory grows by at most {MAX_GROWTH_MIB} MiB",
)
