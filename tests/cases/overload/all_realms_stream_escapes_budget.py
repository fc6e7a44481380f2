"""The unsent chunks of `POST /v1/subscription` are not counted against the 128 MiB of api.md, "Overload".

One person opens 1,200 streams of all realms and does not read them. The realm has messages of 1 MiB.
The control opens the streams of that one realm instead.
"""

import json
import os
import resource
import socket
import time

from harness import IS_CONTROL, SigningOrganization, run_case

STREAM_COUNT = 1_200
BUDGET_MIB = 128
MAX_GROWTH_MIB = 4 * BUDGET_MIB


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    organization = SigningOrganization("alpha")
    node, person = organization.nodes[0], organization.enrol_person("alice")
    realm = person.create_realm()
    for _ in range(8):
        person.commit_batch([person.sign_post(realm, realm.id, b"x" * (1 << 20))])
    headers = f"host: node\r\nauthorization: Bearer {person.create_token()}\r\n"
    if IS_CONTROL:
        request = f"GET /v1/realms/{realm.id}/subscription HTTP/1.1\r\n{headers}\r\n"
    else:
        body = json.dumps({"realms": {}})
        request = f"POST /v1/subscription HTTP/1.1\r\n{headers}content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n{body}"
    initial_mib, connections = node.get_resident_mib(), []
    for _ in range(STREAM_COUNT):
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        connection.connect(("127.0.0.1", node.client_port))
        connection.sendall(request.encode())
        connections.append(connection)
        time.sleep(0.01)
    if not connections[-1].recv(12, socket.MSG_PEEK).startswith(b"HTTP/1.1 200"):
        raise RuntimeError(f"expected status 200, got {connections[-1].recv(1000)}")
    time.sleep(20)
    growth_mib = node.get_resident_mib() - initial_mib
    descriptor_count = len(os.listdir(f"/proc/{node.process.pid}/fd"))
    return growth_mib <= MAX_GROWTH_MIB, (
        f"20 s after the last of {STREAM_COUNT} streams stalled, resident memory has grown by "
        f"{growth_mib} MiB, and the node has {descriptor_count} descriptors"
    )


run_case(
    run_scenario,
    f"stalled streams are closed at {BUDGET_MIB} MiB, and resident memory grows by at most {MAX_GROWTH_MIB} MiB",
)
