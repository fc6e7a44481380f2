"""Allocates loopback ports below the ephemeral range."""

import contextlib
import random
import socket

candidate_ports = random.sample(range(20000, 32000), 12000)
port_reservations = []


def allocate_port():
    """Return an unused port. An abstract socket reserves it against other processes of the same case."""
    while True:
        port = candidate_ports.pop()
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            # A child that another thread has forked keeps this socket until its exec, which must not block a server.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation = socket.socket(socket.AF_UNIX)
            reservation.bind(f"\0realmlog-repro-port-{port}")
            port_reservations.append(reservation)
            return port
