"""A TCP relay whose open connections can become silent while new ones work, as when a proxy loses their upstream."""

import contextlib
import select
import socket
import threading
import time


class TcpRelay:
    """`bytes_per_second` limits each connection."""

    def __init__(self, target_port, bytes_per_second=None):
        self.target_port, self.bytes_per_second, self.connections = target_port, bytes_per_second, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            self.connections.append(
                RelayedConnection(self.listener.accept()[0], self.target_port, self.bytes_per_second)
            )


class RelayedConnection:
    """While `is_silent` is set, it discards all data and the server's close. `first_bytes` is the client's first chunk."""

    def __init__(self, client, target_port, bytes_per_second):
        self.is_silent, self.first_bytes, self.bytes_per_second = False, b"", bytes_per_second
        threading.Thread(target=self.relay_data, args=[client, target_port], daemon=True).start()

    def relay_data(self, client, target_port):
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", target_port)) as server:
            while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                self.first_bytes = self.first_bytes or data
                if not self.is_silent:
                    (server if source is client else client).sendall(data)
                if self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
            while self.is_silent and client.recv(65536):
                pass
