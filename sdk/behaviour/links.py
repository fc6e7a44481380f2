"""Faulty links between a client and its node."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

SLOW_LINK_BYTES_PER_SECOND = 2_000_000


@contextmanager
def run_hung_node() -> Iterator[str]:
    """Yield a URL at which the kernel accepts connections, as for a stopped process."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def copy_stream(
    source: socket.socket, target: socket.socket, link: "threading.Lock | None"
) -> None:
    with suppress(OSError):
        while chunk := source.recv(1 << 15):
            if link:
                with link:
                    time.sleep(len(chunk) / SLOW_LINK_BYTES_PER_SECOND)
            target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)


@contextmanager
def run_slow_link(upstream_url: str) -> Iterator[str]:
    """Yield a URL whose connections share one slow link towards the node."""
    link, address = threading.Lock(), ("127.0.0.1", int(upstream_url.rpartition(":")[2]))

    class Handler(BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(address) as upstream:
                arguments = (self.request, upstream, link)
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()
                copy_stream(upstream, self.request, None)

    class Server(ThreadingTCPServer):
        daemon_threads, request_queue_size = True, 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
