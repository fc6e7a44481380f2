"""`get_record` returns a null value in an open realm, if one batch replaces the value and erases the old one.

The node takes the record's version from the state, and reads its body after the next commit has redacted it. No commit
has that state, because a current value cannot be redacted. The control replaces the values without erasing them.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_python_client

CLIENT_SOURCE = """
import asyncio, json, sys, time
from pathlib import Path
import realmlog

mode, deadline, stop_file = sys.argv[1], time.monotonic() + 30, Path("stop")
results = {"read_count": 0, "null_versions": []}

def is_running():
    return time.monotonic() < deadline and not stop_file.exists()

async def replace_values(client, circle):
    previous = await circle.put_record("secret", "value")
    while is_running():
        writes = [circle.put_record("secret", "value")]
        if mode == "erase":
            # The event that `realmlog record erase` sends.
            author = client.credential.identity
            writes.append(circle.send_action({"type": "message.redact", "author": author, "post": previous.event_id}))
        previous, *_ = await asyncio.gather(*writes)

async def read_values(circle):
    while is_running():
        record = await circle.get_record("secret")
        results["read_count"] += 1
        if record.value is None:
            results["null_versions"].append(record.version)
            stop_file.touch()

async def main():
    async with realmlog.connect() as client:
        circle = await client.open_circle("project")
        if mode == "read":
            await asyncio.gather(*(read_values(circle) for _ in range(8)))
        else:
            await replace_values(client, circle)
        print(json.dumps(results))

asyncio.run(main())
"""


def run_client(mode):
    return json.loads(run_python_client(CLIENT_SOURCE, mode))


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("record", "put", "project", "secret", "value")
    with ThreadPoolExecutor(3) as executor:
        results = list(executor.map(run_client, ["replace" if IS_CONTROL else "erase", "read", "read"]))
    read_count = sum(result["read_count"] for result in results)
    versions = [version for result in results for version in result["null_versions"]]
    return not versions, f"{len(versions)} of {read_count} reads have a null value, at versions {versions}"


run_case(run_scenario, "every read has the old or the new value")
