"""Partly received `POST /v1/batch` bodies of at most 128 KiB are not counted against the 128 MiB of api.md, "Overload".

Each of 8,000 connections sends all but the last byte of a 128 KiB body. The control declares one more
byte, so that the general HTTP stack reads the body and applies the bound.
"""

import contextlib
import resource
import socket
import time

from harness import IS_CONTROL, SigningOrganization, run_case

CONNECTION_COUNT = 8_000
BODY_BYTES = (128 << 10) + IS_CONTROL
BUDGET_MIB = 128
# Twice the budget for buffers that grow by doubling, and 32 KiB per connection.
MAX_GROWTH_MIB = 2 * BUDGET_MIB + CONNECTION_COUNT * 32 // 1024


def run_scenario():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if hard_limit < 2 * CONNECTION_COUNT:
        raise RuntimeError(f"the open file limit is {hard_limit}, expected at least {2 * CONNECTION_COUNT}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    node = SigningOrganization("alpha").nodes[0]
    initial_mib, connections = node.get_resident_mib(), []
    request = f"POST /v1/batch HTTP/1.1\r\nhost: node\r\ncontent-length: {BODY_BYTES}\r\n\r\n".encode() + b"\1" * (
        BODY_BYTES - 1
    )
    for index in range(CONNECTION_COUNT):
        connections.append(socket.create_connection(("127.0.0.1", node.client_port), timeout=30))
        with contextlib.suppress(ConnectionError):
            connections[-1].sendall(request)
        time.sleep(0.001)
    time.sleep(5)
    growth_mib, waiting_count = node.get_resident_mib() - initial_mib, 0
    for connection in connections:
        connection.setblocking(False)
        try:
            connection.recv(1)
        except BlockingIOError:
            waiting_count += 1
        except ConnectionError:
            pass
    held_mib = waiting_count * BODY_BYTES >> 20
    return growth_mib <= MAX_GROWTH_MIB, (
        f"the node holds {waiting_count} of {CONNECTION_COUNT} partial bodies ({held_mib} MiB), "
        f"and its resident memory has grown by {growth_mib} MiB"
    )


run_case(
    run_scenario,
    f"at most {BUDGET_MIB} MiB of partial bodies are held, and resident memory grows by at most {MAX_GROWTH_MIB} MiB",
)
