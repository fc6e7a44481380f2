"""The TypeScript SDK waits 10 s for an endpoint that does not answer connection attempts, instead of about 0.5 s.

A paused node whose accept queue is full drops SYN packets, like a machine that is down. undici applies an abort only once a
request has a connection. In the control the queue has space, so the connection opens.
"""

import signal
import socket
import time

from harness import IS_CONTROL, Node, create_organization, run_case, run_cli, run_python_client, run_typescript_client

PYTHON_SOURCE = """
import asyncio, sys, time, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection(sys.argv[1].split(",")), "alpha.json") as client:
        start_time = time.monotonic()
        await (await client.open_circle("project")).post_message("hello")
        print(round(time.monotonic() - start_time, 1))

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection(process.argv[2].split(",")), "alpha.json");
const startTime = performance.now();
await (await client.openCircle("project")).postMessage("hello");
console.log(((performance.now() - startTime) / 1000).toFixed(1));
process.exit(0);
"""


def fill_accept_queue(port):
    for _ in range(10_000):
        try:
            socket.create_connection(("127.0.0.1", port), timeout=0.5).close()
        except TimeoutError:
            return
    raise RuntimeError(f"the accept queue of port {port} did not fill")


def run_scenario():
    nodes = create_organization("alpha", 3, worker_threads=None)
    run_cli("realm", "create", "project", "-c", "alpha")
    nodes.sort(key=Node.is_leader)
    nodes[0].process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        fill_accept_queue(nodes[0].client_port)
    endpoints = ",".join(node.url for node in nodes)
    start_time = time.monotonic()
    run_cli("post", "project", "hello", "-c", "alpha", "--endpoint", endpoints)
    seconds = {
        "CLI": round(time.monotonic() - start_time, 1),
        "Python": float(run_python_client(PYTHON_SOURCE, endpoints)),
        "TypeScript": float(run_typescript_client(TYPESCRIPT_SOURCE, endpoints)),
    }
    return max(seconds.values()) < 4, f"seconds until the first write has committed: {seconds}"


run_case(run_scenario, "every client leaves the silent first endpoint after about 0.5 s (under 4 s)")
