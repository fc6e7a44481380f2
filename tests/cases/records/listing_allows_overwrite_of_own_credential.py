"""A job lists a prefix, sees no record, and its put replaces what another job with its credential has written since.

Promise: cli.md, "Records", and sdks.md, "Record versions". In the control the other job writes nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    SteppedClient,
    build_python_command,
    build_typescript_command,
    create_organization,
    create_realm,
    run_cli,
    run_comparison_case,
)

PYTHON_SOURCE = """
async def main():
    async with realmlog.connect() as client:
        circle = await client.open_circle("project")
        print(json.dumps(len(await circle.list_records("python"))), flush=True)
        await asyncio.to_thread(input)
        try:
            await circle.put_record("python-1", "second")
        except realmlog.RealmlogError as error:
            return print(json.dumps(error.code))
        print("null")

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
import { once } from "node:events";
const circle = await realmlog.connect().openCircle("project");
console.log((await circle.listRecords("typescript")).length);
await once(process.stdin, "data");
const code = circle.putRecord("typescript-1", "second").then(() => null, ({ code }) => code);
console.log(JSON.stringify(await code));
"""


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    run_cli("record", "list", "project", "--prefix", "cli")
    clients = [
        SteppedClient(build_python_command(PYTHON_SOURCE), "python.log"),
        SteppedClient(build_typescript_command(TYPESCRIPT_SOURCE), "typescript.log"),
    ]
    assert [client.read_result() for client in clients] == [0, 0]
    keys = ["cli-1", "python-1", "typescript-1"]
    for key in [] if IS_CONTROL else keys:
        run_cli("record", "put", "project", key, "first")
    results = [run_cli("record", "put", "project", "cli-1", "second", check=False).returncode]
    results += [client.run_step() for client in clients]
    values = [run_cli("record", "get", "project", key).stdout for key in keys]
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(
                lambda index: run_cli("record", "put", "project", "cli-1", index, "--expect", "any"), range(40)
            )
        )
    if IS_CONTROL:
        return ([0, None, None], ["second"] * 3), (results, values)
    return ([2, "version_conflict", "version_conflict"], ["first"] * 3), (results, values)


run_comparison_case(run_scenario)
