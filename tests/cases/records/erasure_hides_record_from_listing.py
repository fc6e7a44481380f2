"""A complete listing omits a record that exists throughout, if one batch replaces its value and erases the old one.

A request that has selected the old version finds its body redacted. It then removes the plaintext key from the node's
shared index, although another request has already indexed the new version. No node fails, and no record is deleted.
The control replaces the values without erasing them.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_python_client

CLIENT_SOURCE = """
import asyncio, json, sys, time
import realmlog

KEYS = [f"key-{index:04}" for index in range(1500)]
mode, deadline = sys.argv[1], time.monotonic() + 15

async def replace_values(client, circle, key):
    previous = await circle.put_record(key, "value")
    while time.monotonic() < deadline:
        writes = [circle.put_record(key, "value")]
        if mode == "erase":
            # The event that `realmlog record erase` sends.
            author = client.credential.identity
            writes.append(circle.send_action({"type": "message.redact", "author": author, "post": previous.event_id}))
        previous, *_ = await asyncio.gather(*writes)
        await asyncio.sleep(0.03)

async def main():
    async with realmlog.connect() as client:
        circle, omissions = await client.open_circle("project"), []
        if mode == "fill":
            await asyncio.gather(*(circle.put_record(key, "value" * 200) for key in KEYS))
        elif mode == "list":
            while time.monotonic() < deadline:
                omissions.append(sorted(set(KEYS) - {record.key for record in await circle.list_records()}))
        else:
            await asyncio.gather(*(replace_values(client, circle, key) for key in KEYS[::150]))
        print(json.dumps(omissions))

asyncio.run(main())
"""


def run_client(mode):
    return json.loads(run_python_client(CLIENT_SOURCE, mode))


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_client("fill")
    with ThreadPoolExecutor(4) as executor:
        results = executor.map(run_client, ["replace" if IS_CONTROL else "erase", "list", "list", "list"])
    listings = [keys for result in results for keys in result]
    omissions = [keys for keys in listings if keys]
    return not omissions, f"{len(omissions)} of {len(listings)} listings omit a record: {omissions[:3]}"


run_case(run_scenario, "every listing has all 1,500 records")
