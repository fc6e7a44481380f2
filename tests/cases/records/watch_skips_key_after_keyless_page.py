"""`watch_records` never yields a record that is written after a first page of records without keys.

Promise: a watch has no gap. Records with malformed bodies have no keys and come last under every prefix. A proxy writes
a record before the second page, and another once the stream opens. The control has no second page.
"""

import asyncio
import contextlib
import threading

from harness import (
    IS_CONTROL,
    allocate_port,
    create_organization,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    run_typescript_client,
)

EXPECTED = "each watch yields the first record first"
SETUP_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "alpha.json") as client:
        circle = client.get_circle(sys.argv[2])
        action = {"type": "record.put", "expected": "any", "hold_until": None, "override_hold": False}
        keys = [f"{index:064x}" for index in range(int(sys.argv[3]))]
        await asyncio.gather(*(circle.send_action({**action, "key": key}, "malformed") for key in keys))

asyncio.run(main())
"""
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection(sys.argv[3:]), "alpha.json") as client:
        records = client.get_circle(sys.argv[1]).watch_records(sys.argv[2])
        print((await anext(records)).key)
        await records.aclose()

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection(process.argv.slice(4)), "alpha.json");
console.log((await client.getCircle(process.argv[2]).watchRecords(process.argv[3]).next()).value.key);
process.exit(0);
"""


def start_writing_proxy(node, prefix):
    """Return the URL of a TCP proxy to `node` that writes the two records."""
    port, pending_keys = allocate_port(), ["second", "first"]

    async def copy_stream(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while chunk := await reader.read(1 << 18):
                line = chunk.partition(b"\r\n")[0] if chunk.startswith(b"GET ") else b""
                remaining_count = (
                    0 if b"/subscription" in line else 1 if b"/records" in line and b"after=" in line else 2
                )
                while len(pending_keys) > remaining_count:
                    run_cli("record", "put", "project", prefix + pending_keys.pop(), "todo")
                writer.write(chunk)

    async def serve_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node.client_port)
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))

    async def run_server():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", port)).serve_forever()

    threading.Thread(target=asyncio.run, args=(run_server(),), daemon=True).start()
    return f"http://127.0.0.1:{port}"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    run_python_client(SETUP_SOURCE, node.url, realm_id, 1 if IS_CONTROL else 10_001)
    keys = [
        run_python_client(PYTHON_SOURCE, realm_id, "python/", start_writing_proxy(node, "python/")),
        run_typescript_client(TYPESCRIPT_SOURCE, realm_id, "typescript/", start_writing_proxy(node, "typescript/")),
    ]
    return keys == ["python/first", "typescript/first"], f"the first keys are {keys}"


run_case(run_scenario, EXPECTED)
