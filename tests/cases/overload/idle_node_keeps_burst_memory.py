"""The allocator returns memory only during later allocations, so an idle node keeps that of its last burst.

Each of 400 connections sends all but the last byte of a 256 KiB body, and then all close. The control
ends before they close.
"""

import socket

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until

CONNECTION_COUNT = 400
BODY_BYTES = 256 << 10
MIN_PEAK_GROWTH_MIB = 80
MAX_KEPT_MIB = 60


def run_scenario():
    node = SigningOrganization("alpha").nodes[0]
    initial_mib, connections = node.get_resident_mib(), []

    def get_growth_mib():
        return node.get_resident_mib() - initial_mib

    head = f"POST /v1/batch HTTP/1.1\r\nhost: node\r\ncontent-length: {BODY_BYTES}\r\n\r\n".encode()
    for _ in range(CONNECTION_COUNT):
        connections.append(socket.create_connection(("127.0.0.1", node.client_port), timeout=60))
        connections[-1].sendall(head + b"\1" * (BODY_BYTES - 1))
    wait_until(lambda: get_growth_mib() >= MIN_PEAK_GROWTH_MIB, 60, "the node buffers the bodies")
    if IS_CONTROL:
        return True, "the node buffers the bodies"
    for connection in connections:
        connection.close()
    is_returned = wait_until(lambda: get_growth_mib() <= MAX_KEPT_MIB, 120)
    return is_returned, f"the node keeps {get_growth_mib()} MiB"


run_case(run_scenario, f"within 120 s, the node keeps at most {MAX_KEPT_MIB} MiB more than before the burst")
