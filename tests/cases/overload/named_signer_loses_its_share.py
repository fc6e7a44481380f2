"""Requests that name another signer must take nothing from that signer's own connections (CORE-13).

From another address, 400 connections each repeat a request of posts that have committed. Its first post is Bob's and the
others are Mallory's. The node charges Bob's rate limit, and his own requests share the throttled window with each of
those connections. Bob submits transactions of 1,000 posts, and Carol single posts. In the control, all are Mallory's.
"""

import asyncio
import collections
import multiprocessing
import os
import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.stress_support import BulkWriter

CONNECTION_COUNT, FLOOD_EVENT_COUNT = 400, 120
TRANSACTION_COUNT, OPERATION_COUNT = 10, 1000
TIMEOUT_SECONDS = 10


def limit_cpus(node):
    cpus = sorted(os.sched_getaffinity(0))[:1]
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
    bob, carol, mallory = map(organization.enrol_person, ["bob", "carol", "mallory"])
    bob_realm, carol_realm, mallory_realm = (person.create_realm() for person in (bob, carol, mallory))
    named_person, named_realm = (mallory, mallory_realm) if IS_CONTROL else (bob, bob_realm)
    posts = [named_person.sign_post(named_realm, named_realm.id, b"copied") for _ in range(CONNECTION_COUNT)]
    named_person.commit_batch(posts)
    mallory_writer = BulkWriter(mallory, mallory_realm, nodes)
    own_posts = mallory_writer.sign_events([mallory_writer.build_post(b"own")] * (FLOOD_EVENT_COUNT - 1))
    mallory_writer.commit_batch(own_posts)
    bodies = [FLOOD_EVENT_COUNT.to_bytes(4, "little") + b"".join([post["bytes"], *own_posts]) for post in posts]

    async def run_flood():
        await asyncio.gather(*(repeat_request(nodes[0].client_port, body) for body in bodies))

    def post_regularly():
        writer = BulkWriter(carol, carol_realm, nodes)
        while not has_ended.wait(0.1):
            writer.submit_batch(writer.sign_events([writer.build_post(b"note")]))

    flood = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run_flood()), daemon=True)
    has_ended, writer, codes = threading.Event(), BulkWriter(bob, bob_realm, nodes), collections.Counter()
    flood.start()
    threading.Thread(target=post_regularly, daemon=True).start()
    time.sleep(3)
    start_time, transaction = time.monotonic(), None
    while codes["committed"] < TRANSACTION_COUNT and time.monotonic() < start_time + TIMEOUT_SECONDS:
        transaction = transaction or writer.sign_transaction([writer.build_post(b"row")] * OPERATION_COUNT)
        outcome = writer.submit_batch(transaction)[0]
        codes[outcome.code or outcome.status] += 1
        transaction = None if outcome.status == "committed" else transaction
    duration_seconds = time.monotonic() - start_time
    has_ended.set()
    if not flood.is_alive():
        raise RuntimeError(f"the flood exited with status {flood.exitcode}")
    flood.kill()
    return codes["committed"] == TRANSACTION_COUNT, f"Bob's outcomes in {duration_seconds:.1f} s are {dict(codes)}"


run_case(run_scenario, f"{TRANSACTION_COUNT} transactions of Bob commit within {TIMEOUT_SECONDS} s")
