"""On a lagging mirror, `open_circle` and `openCircle` say that a committed circle does not exist.

Promise: reads.md, "Acting on a read". The station is down. In the control the node has the circle.
"""

from support import *

EXPECTED = "neither SDK fails with not_found"
PYTHON_SOURCE = """
import asyncio, realmlog

async def main():
    async with realmlog.connect("beta") as client:
        client.connection.retry_timeout = 1
        try:
            await client.open_circle("project/tasks")
            print("success")
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const connection = new realmlog.Connection([process.argv[2]], { retryTimeoutMs: 1000 });
const client = new realmlog.Client(connection, "beta.json");
console.log(await client.openCircle("project/tasks").then(() => "success", (error) => error.code));
await connection.close();
"""


def run_scenario():
    (alpha,) = create_organization("alpha")
    (beta,) = create_organization("beta", has_peer_proxies=True)
    create_shared_realm("project")
    if not IS_CONTROL:
        partitioned_nodes.append(beta)
    run_cli("circle", "create", "project/tasks", "-c", "alpha")
    run_cli("invite", get_person_reference("beta"), "project/tasks", "-c", "alpha")
    if IS_CONTROL:
        wait_until(lambda: run_cli("events", "project/tasks", "-c", "beta", check=False).returncode == 0, "the circle")
    alpha.process.kill()
    codes = [run_python_client(PYTHON_SOURCE), run_typescript_client(TYPESCRIPT_SOURCE, beta.url)]
    return "not_found" not in codes, codes


run_case(run_scenario, EXPECTED)
