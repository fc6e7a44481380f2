"""A subscription is sent a body after its redaction was confirmed and served, if the realm has a second subscriber.

The first subscriber pauses behind 8 MiB of posts, far more than any socket buffer holds, so the node sends it the last post only
after the redaction. With --control it is the only subscriber.
"""

import socket
import threading

from harness import (
    IS_CONTROL,
    ContextSigner,
    create_organization,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
)

MARKER, TRIAL_COUNT = "REDACTED-TEXT", 5


def open_stream(node, realm, token):
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.connect(("127.0.0.1", node.client_port))
    connection.sendall(
        f"GET /v1/realms/{realm}/subscription HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    )
    connection.settimeout(20)
    return connection


def read_until(connection, marker):
    data = bytearray()
    while marker not in data[-(1 << 20) :]:
        if not (chunk := connection.recv(1 << 19)):
            raise RuntimeError(f"the stream closed before marker={marker}: {data[-300:]}")
        data += chunk
    return data


def run_trial(node, name):
    """Return whether the paused subscriber got the redacted body."""
    realm = run_json("realm", "create", name, "-c", "alpha")["realm"]
    post_id = run_json("post", realm, "first", "-c", "alpha")["event_id"]
    token = ContextSigner("alpha.json", "alpha", realm, post_id).create_token()
    with open_stream(node, realm, token) as paused_stream:
        read_until(paused_stream, b"first")
        live_stream = None if IS_CONTROL else open_stream(node, realm, token)
        threading.Thread(target=lambda: live_stream and read_until(live_stream, b"message.redact"), daemon=True).start()
        post_filler(realm, "alpha", 8 << 20)
        event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
        run_cli("message", "redact", realm, event_id, "-c", "alpha")
        if (status := read_body_status(realm, event_id, "alpha")) != "redacted":
            raise RuntimeError(f"expected body_status redacted, got {status}")
        return MARKER.encode() in read_until(paused_stream, b"message.redact")


def run_scenario():
    (node,) = create_organization("alpha")
    leak_count = sum(run_trial(node, f"project{index}") for index in range(TRIAL_COUNT))
    return leak_count == 0, f"the stream had the body in {leak_count} of {TRIAL_COUNT} trials"


run_case(run_scenario, "the stream has the post as redacted, without its body")
