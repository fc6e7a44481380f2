"""`get_event` of the Python and TypeScript SDKs says `not_found` for a confirmed event that its mirror lacks.

Promise: reads.md, "Acting on a read". The station is stopped until each client has made a request
after its lookup, or has ended. The control does not stop it.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    FaultProxy,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    run_typescript_client,
    wait_until,
)

EXPECTED = "both clients find the event"
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]], retry_timeout=120), "beta.json") as client:
        try:
            await client.get_circle(sys.argv[2]).get_event(sys.argv[3])
            print("found")
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 120_000 }), "beta.json");
console.log(await client.getCircle(process.argv[3]).getEvent(process.argv[4]).then(() => "found", (error) => error.code));
process.exit(0);
"""


def run_scenario():
    (station,), (member,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    realm_id = create_shared_realm("project")
    member.process.terminate()
    member.process.wait()
    event_id = run_json("post", realm_id, "confirmed", "-c", "alpha")["event_id"]
    if not IS_CONTROL:
        station.process.terminate()
        station.process.wait()
    member.start_server()
    lookup = ["--id", event_id] if IS_CONTROL else []
    wait_until(
        lambda: run_cli("events", realm_id, *lookup, "-c", "beta", check=False).returncode == 0,
        30,
        "the mirror",
        interval_seconds=0.1,
    )
    futures = []
    with ThreadPoolExecutor() as pool:
        for run_client, source in (run_python_client, PYTHON_SOURCE), (run_typescript_client, TYPESCRIPT_SOURCE):
            paths = []
            proxy = FaultProxy(member, lambda path, body, paths=paths: paths.append(path))
            futures.append(pool.submit(run_client, source, proxy.url, realm_id, event_id))
            wait_until(
                lambda: futures[-1].done() or any(event_id in path for path in paths[:-1]),
                120,
                "the lookup",
                interval_seconds=0.1,
            )
        if not IS_CONTROL:
            station.start_server()
    results = [future.result() for future in futures]
    return results == ["found", "found"], f"the clients printed {results}"


run_case(run_scenario, EXPECTED)
