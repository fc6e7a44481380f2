"""A TCP proxy for the nodes' peer ports, which limits bandwidth and can stall or reset connections."""

import asyncio
import socket
import threading
import time

from harness.signers import SigningOrganization

CHUNK_BYTES = 16 << 10
SOCKET_BUFFER_BYTES = 64 << 10


class ThrottledLink:
    """`bytes_per_second` is the limit of each `scope`, and `None` is unlimited.

    The scope "receiver" is each direction between two nodes, "connection" each direction of each connection,
    and "network" all traffic together.
    """

    def __init__(self, scope="receiver"):
        self.scope = scope
        self.bytes_per_second, self.is_paused, self.is_down = None, False, False
        self.received_bytes, self.next_send_times, self.writers = {}, {}, set()
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_node(self, node):
        """Move the peer listener of the stopped `node` behind this proxy."""
        target_port = node.move_peer_listener()
        listener = self.create_socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("127.0.0.1", node.peer_port))
        self.received_bytes[node] = 0
        server = asyncio.start_server(
            lambda reader, writer: self.handle_connection(node, target_port, reader, writer),
            sock=listener,
            limit=CHUNK_BYTES,
        )
        asyncio.run_coroutine_threadsafe(server, self.loop).result()

    def set_down(self, is_down):
        """While the link is down, it resets every connection."""
        self.is_down = is_down
        self.loop.call_soon_threadsafe(lambda: [writer.transport.abort() for writer in self.writers if is_down])

    @staticmethod
    def create_socket():
        result = socket.socket()
        result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        result.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
        result.setblocking(False)
        return result

    async def handle_connection(self, node, target_port, reader, writer):
        target = self.create_socket()
        try:
            if self.is_down:
                raise ConnectionError
            await self.loop.sock_connect(target, ("127.0.0.1", target_port))
        except OSError:
            target.close()
            return writer.transport.abort()
        target_reader, target_writer = await asyncio.open_connection(sock=target, limit=CHUNK_BYTES)
        dialer = next((other for other in self.received_bytes if other is not node), node)
        self.writers |= {writer, target_writer}
        await asyncio.gather(
            self.copy_bytes(reader, target_writer, node), self.copy_bytes(target_reader, writer, dialer)
        )
        self.writers -= {writer, target_writer}

    async def copy_bytes(self, reader, writer, receiver):
        try:
            while data := await reader.read(CHUNK_BYTES):
                while self.is_paused:
                    await asyncio.sleep(0.01)
                if self.bytes_per_second:
                    now, direction = (
                        time.monotonic(),
                        {"receiver": receiver, "connection": writer, "network": None}[self.scope],
                    )
                    send_time = (
                        max(self.next_send_times.get(direction, 0), now - 0.02) + len(data) / self.bytes_per_second
                    )
                    self.next_send_times[direction] = send_time
                    await asyncio.sleep(send_time - now)
                writer.write(data)
                self.received_bytes[receiver] += len(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            writer.transport.abort()


def create_linked_organizations():
    """Return a link, and one person of each of the two organizations that it connects."""
    link = ThrottledLink()
    alpha, beta = (SigningOrganization(name, prepare_node=link.add_node) for name in ("alpha", "beta"))
    return link, alpha.enrol_person("alice"), beta.enrol_person("bob")


def count_lagging_realms(reader, realms):
    """Return how many of `realms` lack a confirmed commit at the node of `reader`."""
    status, answer = reader.fetch_json("/v1/realm-list")
    if status != 200:
        raise RuntimeError(f"GET /v1/realm-list returned status {status}: {answer}")
    heads = {view["id"]: view["head"]["commit_number"] for view in answer["realms"]}
    return sum(heads.get(realm.id, -1) < realm.basis["commit_number"] for realm in realms)
