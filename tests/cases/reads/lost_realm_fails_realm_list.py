"""After a recovery has lost a whole realm, `list_realms` fails for ever in each client that knew that realm.

Promise: SDK-8 (after lost history a client gets one error, then works).
Trigger: a realm is created after the backup, and the station is restored. In the control the backup has the realm.
"""

import json
import signal

from harness import (
    IS_CONTROL,
    Organization,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_case,
)

EXPECTED = "by its second attempt, each client lists the realm `kept`"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("alpha") as client:
        for _ in range(3):
            try:
                result = [realm["name"] for realm in await client.list_realms()]
            except realmlog.RealmlogError as error:
                result = [error.code]
            print(json.dumps(result), flush=True)
            await asyncio.to_thread(input)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = realmlog.connect("alpha");
for (;;) {
  const names = client.listRealms().then((realms) => realms.map(({ name }) => name));
  console.log(JSON.stringify(await names.catch((error) => [error.code])));
  await once(process.stdin, "data");
}
"""


def run_scenario():
    alpha = Organization("alpha")
    create_realm("kept", "alpha")
    alpha.nodes[0].run_command("station", "backup", "early.backup")
    create_realm("lost", "alpha")
    alpha.nodes[0].run_command("station", "backup", "late.backup")
    clients = {
        "Python": SteppedClient(build_python_command(PYTHON_SOURCE), "python.log"),
        "TypeScript": SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE), "typescript.log"),
    }
    for client in clients.values():
        client.read_result()
    alpha.stop_servers(signal.SIGKILL)
    (alpha.nodes[0].directory / "identity/heads.log").unlink()
    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    listing = retry_cli("realm", "list", "-c", "alpha", "--json", timeout_seconds=60)
    results = {"new client": [realm["name"] for realm in json.loads(listing.stdout)["realms"]]}
    for _ in range(2):
        for client in clients.values():
            client.start_step()
        results |= {name: client.read_result() for name, client in clients.items()}
    return all("kept" in names for names in results.values()), results


run_case(run_scenario, EXPECTED)
