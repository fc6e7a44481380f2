"""`get_current_cursors` omits a realm that the node cannot serve yet, so a stream that should start now replays its history.

Trigger: the client's first node has a replaced disk, and the realm's station is down. The control keeps the disk.
"""

import json
import shutil

from harness import (
    IS_CONTROL,
    Organization,
    build_python_command,
    build_typescript_command,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_program,
)

EXPECTED = "the cursors of each SDK include the realm"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("beta") as client:
        print(json.dumps(await client.get_current_cursors()))

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = realmlog.connect("beta");
console.log(JSON.stringify(await client.getCurrentCursors()));
await client.connection.close();
"""


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    for node in beta.nodes:
        retry_cli("events", realm, "-c", "beta", "--endpoint", node.url)
    run_cli("realm", "accept", realm, "-c", "beta")
    alpha.nodes[0].stop_server()
    node = beta.nodes[0]
    node.stop_server()
    if not IS_CONTROL:
        shutil.rmtree(node.directory / "data")
    node.start_server()
    node.wait_until_ready()
    # The node refuses every list for its first 30 s.
    retry_cli("realm", "list", "-c", "beta", "--endpoint", node.url, timeout_seconds=90)
    commands = [build_python_command(PYTHON_SOURCE), build_typescript_command(TYPESCRIPT_SOURCE)]
    results = [json.loads(run_program(command)) for command in commands]
    return all(realm in cursors for cursors in results), f"cursors of Python and TypeScript: {results}"


run_case(run_scenario, EXPECTED)
