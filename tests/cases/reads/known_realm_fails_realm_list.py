"""One realm that a node cannot serve makes `get_realm_list` fail for all realms in a client that has used it.

Promise: reads.md (the list omits such a realm and sets `is_incomplete`); SDK-6 (a stalled station delays no other).
Trigger: a member's node loses its mirror files while the station of one realm is down. A new client lists the other
realms. The control leaves the station running.
"""

import json
import shutil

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

EXPECTED = "each client lists the realm `own`"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("beta") as client:
        for _ in range(2):
            try:
                result = [realm["name"] for realm in (await client.get_realm_list())["realms"]]
            except realmlog.RealmlogError as error:
                result = [error.code]
            print(json.dumps(result), flush=True)
            await asyncio.to_thread(input)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const client = realmlog.connect("beta");
for (;;) {
  const names = client.getRealmList().then(({ realms }) => realms.map(({ name }) => name));
  console.log(JSON.stringify(await names.catch((error) => [error.code])));
  await once(process.stdin, "data");
}
"""


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    create_realm("foreign", "alpha", "beta", is_accepted=False)
    create_realm("own", "beta")
    clients = {
        "Python": SteppedClient(build_python_command(PYTHON_SOURCE), "python.log"),
        "TypeScript": SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE), "typescript.log"),
    }
    for client in clients.values():
        client.read_result()
    if not IS_CONTROL:
        alpha.stop_servers()
    beta.stop_servers()
    shutil.rmtree(beta.nodes[0].directory / "data/mirror")
    beta.start_servers()
    listing = retry_cli("realm", "list", "-c", "beta", "--json", timeout_seconds=60)
    results = {"new client": [realm["name"] for realm in json.loads(listing.stdout)["realms"]]}
    for client in clients.values():
        client.start_step()
    results |= {name: client.read_result() for name, client in clients.items()}
    return all("own" in names for names in results.values()), results


run_case(run_scenario, EXPECTED)
