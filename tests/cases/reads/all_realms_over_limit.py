"""Beyond the subscription limit, the stream of all realms never fails: it omits realms and reconnects without end.

The node sends a heartbeat before it closes the stream with `overloaded`, and any message resets the clients' retry timeout.
"""

import contextlib
import subprocess
from pathlib import Path

from harness import BINARY, IS_CONTROL, create_organization, run_case, run_python_client, start_process

REALM_COUNT = 4_000 if IS_CONTROL else 4_200
PYTHON_SOURCE = """
import asyncio, contextlib, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=3), "alpha.json") as client:
        for _ in range(int(sys.argv[2]) // 100):
            await asyncio.gather(*(client.create_realm("realm") for _ in range(100)))
        realms, reasons, has_failed = set(), [], False
        try:
            async with asyncio.timeout(15):
                async for realm, _ in client.subscribe_to_all_realms(on_stale=lambda realm, reason: reasons.append(reason)):
                    realms.add(realm)
        except (TimeoutError, realmlog.RealmlogError) as error:
            has_failed = not isinstance(error, TimeoutError)
        print(len(realms), reasons.count("reconnecting"), int(has_failed))

asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    results = {"Python": tuple(map(int, run_python_client(PYTHON_SOURCE, node.url, REALM_COUNT).split()))}
    tail = start_process(
        [BINARY, "--json", "tail", "--all", "--from-start", "--retry-timeout", "3s", "-c", "alpha"],
        "tail.log",
        stdout=open("events", "w"),
    )
    with contextlib.suppress(subprocess.TimeoutExpired):
        tail.wait(15)
    results["CLI"] = (
        len(Path("events").read_text().splitlines()),
        Path("tail.log").read_text().count("reconnecting"),
        tail.poll() is not None,
    )
    descriptions = [
        f"{name}: {realm_count} of {REALM_COUNT} realms, {reconnect_count} reconnections, {'an' if has_failed else 'no'} error in 15 s"
        for name, (realm_count, reconnect_count, has_failed) in results.items()
    ]
    return all(realm_count == REALM_COUNT or has_failed for realm_count, _, has_failed in results.values()), "; ".join(
        descriptions
    )


run_case(run_scenario, "every realm's first event, or `overloaded` after the retry timeout of 3 s")
