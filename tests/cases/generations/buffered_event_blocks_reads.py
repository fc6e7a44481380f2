"""A subscriber has received two events when a recovery loses them, and handles the second after it has read the realm.

That event's cursor becomes the client's `min_commit` again. Its next read may fail, and the later ones must work.
In the control, it handles both events before the recovery.
"""

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    post_lines,
    retry_cli,
    run_comparison_case,
)

PYTHON_SOURCE = """
async def main():
    async with realmlog.Client(realmlog.Connection([sys.argv[1]]), "alpha.json") as client:
        circle, early_count = client.get_circle(sys.argv[2]), int(sys.argv[3])

        async def read_records():
            try:
                await circle.list_records()
                return "read"
            except realmlog.RealmlogError as error:
                return error.code

        events = circle.subscribe("0.4095")
        print(json.dumps([(await anext(events)).cursor for _ in range(early_count)]), flush=True)
        await asyncio.to_thread(sys.stdin.readline)
        await read_records()
        if early_count == 1:
            await anext(events)
        print(json.dumps([await read_records() for _ in range(3)][1:]), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = new realmlog.Client(new realmlog.Connection([process.argv[2]]), "alpha.json");
const [circle, earlyCount] = [client.getCircle(process.argv[3]), Number(process.argv[4])];
const readRecords = () => circle.listRecords().then(() => "read", (error) => error.code);
const events = circle.subscribe({ after: "0.4095" });
for (let index = 0; index < earlyCount; index++) await events.next();
console.log("null");
await once(process.stdin, "data");
await readRecords();
if (earlyCount === 1) await events.next();
await readRecords();
console.log(JSON.stringify([await readRecords(), await readRecords()]));
"""
CLIENTS = {"python": (build_python_command, PYTHON_SOURCE), "typescript": (build_typescript_command, TYPESCRIPT_SOURCE)}


def run_scenario():
    alpha = Organization("alpha")
    (node,), realm = alpha.nodes, create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    post_lines(realm, "alpha", ["first", "second"])
    clients = {
        name: SteppedClient(build_command(source, node.url, realm, "2" if IS_CONTROL else "1"), f"{name}.log")
        for name, (build_command, source) in CLIENTS.items()
    }
    for client in clients.values():
        client.read_result()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    retry_cli("events", realm, "-c", "alpha")
    return {name: ["read"] * 2 for name in clients}, {name: client.run_step() for name, client in clients.items()}


run_comparison_case(run_scenario)
