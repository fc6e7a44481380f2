"""The Python and TypeScript SDKs carry their reads, idempotency keys and streams over to a successor.

An agent reads a record, posts under a key and follows all realms. Its person then accepts the successor and moves its
grant. In the control the agent uses another record and key afterwards.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_cli, run_comparison_case, run_python_client, run_typescript_client
from harness.scenarios.lost_station import Project
from harness.scenarios.reports_support import start_http_server

PYTHON_SOURCE = """
import urllib.request

async def read_code(write):
    try:
        await write
    except realmlog.RealmlogError as error:
        return error.code
    return "committed"

async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "python.json") as client:
        circle = await client.open_circle("project/orders")
        await circle.get_record("first")
        await circle.post_message("before", idempotency_key="first")
        events = client.subscribe_to_all_realms(on_stale=lambda *_: None)
        await anext(events)
        await asyncio.to_thread(urllib.request.urlopen, sys.argv[2], b"{}")
        circle = await client.open_circle("project/orders")
        print(await read_code(circle.put_record(sys.argv[3], "stale")))
        print(await read_code(circle.post_message("before", idempotency_key=sys.argv[3])))
        async with asyncio.timeout(30):
            while (await anext(events))[0] != circle.realm_id:
                pass
        await events.aclose()

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const readCode = (write) => write.then(() => "committed", (error) => error.code);
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "typescript.json");
let circle = await client.openCircle("project/orders");
await circle.getRecord("first");
await circle.postMessage("before", { idempotencyKey: "first" });
const events = client.subscribeToAllRealms({ onStale() {} });
await events.next();
await fetch(process.argv[3], { method: "POST", body: "{}" });
circle = await client.openCircle("project/orders");
console.log(await readCode(circle.putRecord(process.argv[4], "stale")));
console.log(await readCode(circle.postMessage("before", { idempotencyKey: process.argv[4] })));
setTimeout(() => process.exit(1), 30_000);
while ((await events.next()).value.realm !== circle.realmId);
process.exit(0);
"""
CLIENTS = {"python": (run_python_client, PYTHON_SOURCE), "typescript": (run_typescript_client, TYPESCRIPT_SOURCE)}


def run_scenario():
    project = Project()
    run_cli("circle", "create", "project/orders", "-c", "beta")
    run_cli("invite", project.gamma.person_reference, "project/orders", "-c", "beta")
    run_cli("record", "put", "project/orders", "first", "1", "-c", "beta")
    project.wait_for_members()
    for name in CLIENTS:
        run_cli("grant", "issue", name, "--output", f"{name}.json", "--realm", "project", "-c", "gamma")

    def move_agents():
        project.stop_station()
        project.continue_realm()
        run_cli("realm", "accept", "project", "-c", "gamma")
        run_cli("grant", "move", "project", *(f"{name}.json" for name in CLIENTS), "-c", "gamma")
        # An SDK reads its credential file at most once per second.
        time.sleep(1)

    barrier = threading.Barrier(len(CLIENTS), move_agents, timeout=120)
    url = start_http_server(lambda *_: (200, barrier.wait(), {}))
    arguments = (project.gamma.nodes[0].url, url, "second" if IS_CONTROL else "first")
    with ThreadPoolExecutor() as pool:
        outputs = {name: pool.submit(run_client, source, *arguments) for name, (run_client, source) in CLIENTS.items()}
    codes = ["committed"] * 2 if IS_CONTROL else ["invalid_request", "idempotency_conflict"]
    return dict.fromkeys(CLIENTS, codes), {name: output.result().split() for name, output in outputs.items()}


run_comparison_case(run_scenario)
