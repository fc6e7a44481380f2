"""A TCP proxy for a node's peer port, which partitions nodes or holds single streams."""

import asyncio
import contextlib
import functools
import os
import threading
from pathlib import Path

partitioned_nodes, peer_stream_gates, refused_dialers = [], [], []


def is_socket_owner(node, local_port):
    """Return whether the node's process has a TCP socket with `local_port`."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    names = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{local_port:04X}")}
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(path) in names:
                return True
    return False


def start_peer_proxy(node):
    """Move the stopped node's peer listener behind a TCP proxy that discards the traffic of `partitioned_nodes`.

    It closes the connections that `refused_dialers` open.
    Clearing an event of `peer_stream_gates` holds that stream's next chunk, and its later ones for 0.3 s more.
    """
    listen_port = node.move_peer_listener()

    async def copy_stream(reader, writer, is_cut):
        is_running = threading.Event()
        is_running.set()
        peer_stream_gates.append(is_running)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(1 << 18):
                if not is_running.is_set():
                    await asyncio.to_thread(is_running.wait)
                    writer.write(chunk)
                    await asyncio.sleep(0.3)
                    continue
                if not is_cut():
                    writer.write(chunk)

    async def serve_connection(reader, writer):
        is_source = functools.cache(lambda other: is_socket_owner(other, writer.get_extra_info("peername")[1]))
        is_cut = lambda: any(other is node or is_source(other) for other in partitioned_nodes)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            if any(map(is_source, refused_dialers)):
                return
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", listen_port)
            await asyncio.gather(copy_stream(reader, node_writer, is_cut), copy_stream(node_reader, writer, is_cut))

    async def run_server():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", node.peer_port)).serve_forever()

    threading.Thread(target=asyncio.run, args=(run_server(),), daemon=True).start()
