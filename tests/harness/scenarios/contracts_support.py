"""Proxies that cut or delay single links between nodes, and that record or delay the requests to an S3 server."""

import asyncio
import contextlib
import functools
import http.client
import http.server
import threading
import time
import urllib.parse

from harness.environment import WORK_DIRECTORY
from harness.partitions import is_socket_owner
from harness.ports import allocate_port

cut_links = []
# The one-way delay, in seconds, of all links of a node.
link_delays = {}


def start_link_proxy(node):
    """Move the stopped node's peer listener behind a TCP proxy, which applies `link_delays`.

    The proxy discards the traffic, in both directions, between the two nodes of each pair in `cut_links`.
    """
    listen_port = node.move_peer_listener()

    async def write_chunks(chunks, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while item := await chunks.get():
                due_time, chunk = item
                await asyncio.sleep(due_time - time.monotonic())
                writer.write(chunk)

    async def copy_stream(reader, writer, is_cut, get_delay):
        chunks = asyncio.Queue()
        write_task = asyncio.create_task(write_chunks(chunks, writer))
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 18):
                if not is_cut():
                    chunks.put_nowait((time.monotonic() + get_delay(), chunk))
        chunks.put_nowait(None)
        await write_task

    async def serve_connection(reader, writer):
        is_source = functools.cache(lambda other: is_socket_owner(other, writer.get_extra_info("peername")[1]))
        is_cut = lambda: any(
            (first is node and is_source(second)) or (second is node and is_source(first))
            for first, second in cut_links
        )
        get_delay = lambda: sum(
            delay for other, delay in list(link_delays.items()) if other is node or is_source(other)
        )
        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", listen_port)
            await asyncio.gather(
                copy_stream(reader, node_writer, is_cut, get_delay), copy_stream(node_reader, writer, is_cut, get_delay)
            )

    async def run_server():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", node.peer_port)).serve_forever()

    threading.Thread(target=asyncio.run, args=(run_server(),), daemon=True).start()


def create_bucket_tables(endpoint_port):
    """Return the tables of a node that archives each second to the bucket of `start_minio`."""
    return (
        '[storage]\nmin_local_history = "1s"\n[archive]\ninterval = "1s"\nurl = "s3://bucket"\n'
        f'endpoint = "http://127.0.0.1:{endpoint_port}"\naccess_key_id = "test-user"\n'
        f'secret_access_key_file = "{WORK_DIRECTORY}/archive.secret"\n'
    )


class StoreGateway:
    """An HTTP proxy for the S3 server at `store_port`, as a reverse or a forward proxy.

    If `is_delayed(method, path, body)` is true, it answers with status 504 and keeps the request in `delayed_requests`.
    """

    def __init__(self, store_port, is_delayed=lambda method, path, body: False):
        self.store_port, self.requests, self.delayed_requests = store_port, [], []
        gateway = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def handle_request(self):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                path = urllib.parse.urlsplit(self.path)._replace(scheme="", netloc="").geturl()
                request = (self.command, path, body, dict(self.headers))
                gateway.requests.append(request)
                if is_delayed(self.command, path, body):
                    gateway.delayed_requests.append(request)
                    status, headers, content = 504, [("content-length", "0")], b""
                else:
                    status, headers, content = gateway.forward_request(*request)
                self.send_response_only(status)
                for name, value in headers:
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(content)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

        server = http.server.ThreadingHTTPServer(("127.0.0.1", allocate_port()), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.port = server.server_port

    def forward_request(self, method, path, body, headers):
        """Return the status, the headers and the body of the store's response."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.store_port, timeout=30)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()
