"""A request whose body takes over 30 s fails, although its bytes keep arriving.

A person posts 1 MiB at 250 kbit/s. The control sends it at once.
"""

import socket
import time

from harness import IS_CONTROL, SigningOrganization, run_case

CHUNK_BYTES = 8 << 10
CHUNK_SECONDS = 0 if IS_CONTROL else 0.26


def run_scenario():
    organization = SigningOrganization("alpha")
    node, person = organization.nodes[0], organization.enrol_person("alice")
    realm = person.create_realm()
    payload = (1).to_bytes(4, "little") + person.sign_post(realm, realm.id, b"x" * (1 << 20))["bytes"]
    connection = socket.create_connection(("127.0.0.1", node.client_port), timeout=60)
    try:
        connection.sendall(f"POST /v1/batch HTTP/1.1\r\nhost: node\r\ncontent-length: {len(payload)}\r\n\r\n".encode())
        for offset in range(0, len(payload), CHUNK_BYTES):
            connection.sendall(payload[offset : offset + CHUNK_BYTES])
            time.sleep(CHUNK_SECONDS)
        result = connection.recv(12).decode()
    except ConnectionError as error:
        result = repr(error)
    return result == "HTTP/1.1 200", result


run_case(run_scenario, "HTTP/1.1 200")
