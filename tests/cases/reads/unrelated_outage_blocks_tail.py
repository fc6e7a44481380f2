"""`tail --all` cannot start while an organization that shares no realm is down, once each node's disk has been replaced.

Promises: READ-10, CORE-7. The disks are replaced one at a time, and the station keeps its majority. Each node serves the
person's only realm, but reports `is_incomplete`, which `get_current_cursors` refuses. The control stops no organization.
"""

import shutil
import time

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
    summarize_result,
)

EXPECTED = "`tail --all` starts, and the cursors of each SDK include the realm"
PYTHON_SOURCE = """
async def main():
    async with realmlog.connect("alpha") as client:
        print(*await client.get_current_cursors())

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = realmlog.connect("alpha");
console.log(...Object.keys(await client.getCurrentCursors()));
await client.connection.close();
"""


def run_scenario():
    alpha, unrelated = Organization("alpha", 3), Organization("unrelated")
    realm = create_realm("project", "alpha")
    time.sleep(2)
    if not IS_CONTROL:
        unrelated.stop_servers()
    for node in alpha.nodes:
        node.stop_server()
        shutil.rmtree(node.directory / "data")
        node.start_server()
        node.wait_until_ready()
    for node in alpha.nodes:
        # A node refuses every list for its first 30 s.
        retry_cli("realm", "list", "-c", "alpha", "--endpoint", node.url, timeout_seconds=90)
        run_cli("events", realm, "-c", "alpha", "--endpoint", node.url)
    run_cli("tail", "--all", "--from-start", "--count", 1, "-c", "alpha")
    result = run_cli("tail", "--all", "--count", 0, "-c", "alpha", check=False)
    if result.returncode != 0:
        return False, summarize_result(result)
    commands = [build_python_command(PYTHON_SOURCE), build_typescript_command(TYPESCRIPT_SOURCE)]
    results = [run_program(command).strip() for command in commands]
    return results == [realm, realm], f"realms of Python and TypeScript: {results}"


run_case(run_scenario, EXPECTED)
