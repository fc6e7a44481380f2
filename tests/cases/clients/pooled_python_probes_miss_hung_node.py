"""The Python SDK must leave a hung node behind a load balancer, also if it has idle connections to other nodes.

The client first opens eight connections to a healthy node. Then a hung node enters the balancer's rotation, and the last
of nine concurrent reads connects to it. The control leaves out the eight connections, and sends one read.
"""

from harness import IS_CONTROL, create_organization, run_case, run_python_client

MAX_DURATION_SECONDS = 10
CLIENT_SOURCE = """
import itertools, time
from realmlog.connection import Request

node_port, idle_count = map(int, sys.argv[1:])
rotation = itertools.repeat(False)
hung_writers = []

async def copy_bytes(reader, writer):
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()

async def handle_connection(reader, writer):
    if next(rotation):
        return hung_writers.append(writer)
    node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
    await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer), return_exceptions=True)

async def main():
    global rotation
    balancer = await asyncio.start_server(handle_connection, "127.0.0.1", 0)
    endpoint = f"http://127.0.0.1:{balancer.sockets[0].getsockname()[1]}"
    connection = realmlog.Connection([endpoint], request_timeout=20, retry_timeout=60)
    read_concurrently = lambda count: asyncio.gather(*(connection.fetch_json(Request("/v1/node")) for _ in range(count)))
    await read_concurrently(idle_count)
    rotation, start_time = itertools.cycle([True, False, False]), time.monotonic()
    await read_concurrently(idle_count + 1)
    print(time.monotonic() - start_time, len(hung_writers))
    await connection.close()

asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha")
    output = run_python_client(CLIENT_SOURCE, node.client_port, 0 if IS_CONTROL else 8)
    duration_seconds, hung_count = map(float, output.split())
    if hung_count == 0:
        raise RuntimeError("no read has connected to the hung node")
    return duration_seconds < MAX_DURATION_SECONDS, f"the reads took {duration_seconds:.1f} s"


run_case(run_scenario, f"the reads take less than {MAX_DURATION_SECONDS} s")
