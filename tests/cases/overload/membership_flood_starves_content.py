"""One sender's changes of membership must leave others their share of the cycles (CORE-13).

From another address, Mallory repeats requests of refused `member.set_role` events in her own realm on 500 connections, at a
node whose syncs take 50 ms. Bob posts to another realm, one post at a time. In the control, Mallory's requests hold posts.
"""

import asyncio
import collections
import multiprocessing
import os
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.stress_support import BulkWriter

CONNECTION_COUNT, FLOOD_EVENT_COUNT = 500, 40
POST_COUNT = 30
SLOW_DISK_COMMAND = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-D", "-e", "trace=fsync,fdatasync"]
SLOW_DISK_COMMAND += ["-e", "inject=fsync,fdatasync:delay_enter=50ms"]


def limit_cpus(node):
    cpus = sorted(os.sched_getaffinity(0))[:2]
    node.process_options = {"preexec_fn": lambda: os.sched_setaffinity(0, cpus)}


async def repeat_request(port, body):
    request = b"POST /v1/batch HTTP/1.1\r\nhost: node\r\ncontent-length: %d\r\n\r\n" % len(body) + body
    reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=("127.0.0.2", 0))
    while True:
        writer.write(request)
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r\n")[0]))


def run_scenario():
    organization = SigningOrganization("alpha", prepare_node=limit_cpus)
    nodes = organization.nodes
    nodes[0].stop_server()
    nodes[0].start_server(prefix=SLOW_DISK_COMMAND)
    nodes[0].wait_until_ready()
    bob, carol, mallory = map(organization.enrol_person, ["bob", "carol", "mallory"])
    bob_realm, mallory_realm = bob.create_realm(), mallory.create_realm()
    action, content = {"type": "member.set_role", "member": carol.identity, "role": "reader"}, None
    if IS_CONTROL:
        action, content = {"type": "message.post"}, b"post"

    def sign_request():
        events = [
            mallory.sign_event(mallory_realm, mallory_realm.id, action, content) for _ in range(FLOOD_EVENT_COUNT)
        ]
        return FLOOD_EVENT_COUNT.to_bytes(4, "little") + b"".join(event["bytes"] for event in events)

    bodies = [sign_request() for _ in range(CONNECTION_COUNT)]

    async def run_flood():
        await asyncio.gather(*(repeat_request(nodes[0].client_port, body) for body in bodies))

    flood = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run_flood()), daemon=True)
    writer, codes = BulkWriter(bob, bob_realm, nodes), collections.Counter()
    flood.start()
    time.sleep(2)
    start_time = time.monotonic()
    while codes.total() == codes["committed"] < POST_COUNT:
        outcome = writer.submit_batch(writer.sign_events([writer.build_post(b"post")]))[0]
        codes[outcome.code or outcome.status] += 1
    duration_seconds = time.monotonic() - start_time
    if not flood.is_alive():
        raise RuntimeError(f"the flood exited with status {flood.exitcode}")
    flood.kill()
    return codes["committed"] == POST_COUNT, f"Bob's outcomes in {duration_seconds:.1f} s are {dict(codes)}"


run_case(run_scenario, f"each of {POST_COUNT} posts of Bob commits at its first attempt")
