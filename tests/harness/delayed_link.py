"""A TCP proxy for the nodes' peer ports, which adds latency and outages."""

import contextlib
import queue
import socket
import threading
import time


class DelayedLink:
    """TCP proxies for peer ports. Bytes arrive after `delay_seconds`, and those sent during an outage after its end."""

    def __init__(self, delay_seconds):
        self.delay_seconds, self.is_up = delay_seconds, threading.Event()
        self.is_up.set()
        # Called before each delivery. If it returns true, that direction of the connection delivers nothing more.
        self.should_stop = lambda: False

    def add_node(self, node):
        """Move the peer listener of the stopped `node` behind this proxy."""
        target_port, listener = node.move_peer_listener(), socket.create_server(("127.0.0.1", node.peer_port))

        def accept_connections():
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(("127.0.0.1", target_port))
                except OSError:
                    client.close()
                    continue
                for source, destination in ((client, server), (server, client)):
                    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chunks = queue.Queue()
                    threading.Thread(target=self.read_chunks, args=(source, chunks), daemon=True).start()
                    threading.Thread(target=self.write_chunks, args=(destination, chunks), daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def read_chunks(self, source, chunks):
        data = True
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            self.is_up.wait()
            chunks.put((time.monotonic() + self.delay_seconds, data))

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while True:
                due_time, data = chunks.get()
                time.sleep(max(0, due_time - time.monotonic()))
                if self.should_stop():
                    return None
                if not data:
                    return destination.shutdown(socket.SHUT_RDWR)
                destination.sendall(data)
