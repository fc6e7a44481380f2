"""After a recovery and a transfer, an idle client reports its committed write as unknown, with `invalid_cursor`.

The client has seen no lost commit. It read the head less than 60 s ago, and checks the receipt's new station with the plain
commit number as `min_commit`. The control leaves out the transfer.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
)

EXPECTED = "the write returns its receipt, with the cursor that a page of events shows"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("alpha") as client:
        circle = await client.open_circle("project")
        print("null", flush=True)
        await asyncio.to_thread(input)
        try:
            print(json.dumps((await circle.post_message("Python")).cursor), flush=True)
        except realmlog.RealmlogError as error:
            print(json.dumps(error.code), flush=True)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const circle = await realmlog.connect("alpha").openCircle("project");
console.log("null");
await once(process.stdin, "data");
console.log(JSON.stringify(await circle.postMessage("TypeScript").then((committed) => committed.cursor, (error) => error.code)));
process.exit(0);
"""


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    clients = {
        "Python": SteppedClient(build_python_command(PYTHON_SOURCE), "python.log"),
        "TypeScript": SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE), "typescript.log"),
    }
    for client in clients.values():
        client.read_result()
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    alpha.stop_servers(signal.SIGKILL)
    (alpha.nodes[0].directory / "identity/heads.log").unlink()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    if not IS_CONTROL:
        retry_cli(
            "station", "accept-transfer", realm, "--output", "acceptance.json", "--config", beta.nodes[0].directory
        )
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "hello", "-c", "beta")
    results = {name: client.run_step() for name, client in clients.items()}
    time.sleep(1)
    cursors = {line.split()[-1]: line.split()[0] for line in run_cli("events", realm, "-c", "beta").stdout.splitlines()}
    cursors = {name: cursors.get(name) for name in clients}
    return results == cursors, f"the clients returned {results}; the log has their messages at {cursors}"


run_case(run_scenario, EXPECTED)
