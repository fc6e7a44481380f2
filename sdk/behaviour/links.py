"""Faulty links between a client and its node."""

import itertools
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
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


def run_slow_link(upstream_url: str) -> AbstractContextManager[str]:
    """Yield a URL whose connections share one slow link towards the node."""
    return run_forwarder(lambda: upstream_url, threading.Lock())


def run_balancer(upstream_urls: list[str]) -> AbstractContextManager[str]:
    """Yield a URL whose connections go to each of `upstream_urls` in turn."""
    return run_forwarder(itertools.cycle(upstream_urls).__next__, None)


@contextmanager
def run_forwarder(select_url: Callable[[], str], link: "threading.Lock | None") -> Iterator[str]:
    class Handler(BaseRequestHandler):
        def handle(self) -> None:
            address = ("127.0.0.1", int(select_url().rpartition(":")[2]))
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
