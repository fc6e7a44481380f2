"""A worker whose clock is ahead sets and judges holds by it, if its request for the time is retried for long.

Promise: CLI-3 (a claim fails while anyone holds the record); holds are measured by the station's clock. Each client is 6 s
ahead, and its requests for the time fail for 7 s. The control drops none. Needs `faketime`.
"""

import functools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    FaultProxy,
    build_faketime_environment,
    create_organization,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    run_typescript_client,
)

EXPECTED = "no hold ends more than 2 s after its duration"
HOLD_MS = 600_000
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "alpha.json") as client:
        circle = client.get_circle(sys.argv[2])
        await circle.claim_record(await circle.get_record("python"), hold=600)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const circle = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "alpha.json").getCircle(process.argv[3]);
await circle.claimRecord(await circle.getRecord("typescript"), { holdMs: 600_000 });
process.exit(0);
"""
CLAIM_FUNCTIONS = {
    "cli": lambda url, realm_id: run_cli("record", "claim", realm_id, "cli", "--hold", "10m", "--endpoint", url),
    "python": functools.partial(run_python_client, PYTHON_SOURCE),
    "typescript": functools.partial(run_typescript_client, TYPESCRIPT_SOURCE),
}


def measure_excess_ms(node, realm_id, key):
    get_outage_end = functools.cache(lambda: time.monotonic() + (0 if IS_CONTROL else 7))
    is_dropped = lambda path: path.startswith("/v1/time") and get_outage_end() > time.monotonic()
    proxy = FaultProxy(node, lambda path, body: "drop_response" if is_dropped(path) else None)
    run_cli("record", "put", realm_id, key, "todo")
    CLAIM_FUNCTIONS[key](proxy.url, realm_id)
    latest_end = round(time.time() * 1000) + HOLD_MS
    return run_json("record", "get", realm_id, key)["hold"]["until"] - latest_end


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    os.environ.update(build_faketime_environment(FAKETIME="+6"))
    with ThreadPoolExecutor() as pool:
        excesses = list(pool.map(functools.partial(measure_excess_ms, node, realm_id), CLAIM_FUNCTIONS))
    return max(excesses) <= 2000, f"the holds of {list(CLAIM_FUNCTIONS)} end {excesses} ms late"


run_case(run_scenario, EXPECTED)
