"""A node that has lost `mirror/` answers `not_found` for a realm that it has served, by name and in two SDKs by id.

Promise: READ-1 (no answer from an older state, refusals included); reads.md, "Floors": the realm list "fails only if
`reference` names one" that is behind. The realm's station is down. The control keeps `mirror/`.
"""

import json
import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
    wait_until,
)

EXPECTED = "each lookup succeeds or fails with replica_behind, and `realm create` does not duplicate the name"
PYTHON_SOURCE = """
import asyncio, sys, realmlog

async def main():
    async with realmlog.connect("beta") as client:
        client.connection.retry_timeout = 1
        try:
            await client.open_circle(sys.argv[1])
            print("success")
        except realmlog.RealmlogError as error:
            print(error.code)

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const connection = new realmlog.Connection([process.argv[3]], { retryTimeoutMs: 1000 });
const client = new realmlog.Client(connection, "beta.json");
console.log(await client.openCircle(process.argv[2]).then(() => "success", (error) => error.code));
await connection.close();
"""


def get_result_code(*arguments):
    result = run_cli("--json", *arguments, "-c", "beta", "--retry-timeout", "1s", check=False)
    return json.loads(result.stderr)["error"]["code"] if result.returncode else "success"


def run_scenario():
    (alpha,) = create_organization("alpha", worker_threads=None)
    (beta,) = create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project")
    run_cli("events", "project", "-c", "beta")
    for node in (alpha, beta):
        node.process.terminate()
        node.process.wait()
    if not IS_CONTROL:
        shutil.rmtree(beta.directory / "data/mirror")
    beta.start_server()
    wait_until(lambda: get_result_code("realm", "list") == "success", 60, "a realm list", interval_seconds=0.1)
    codes = {
        "events ID": get_result_code("events", realm_id),
        "events NAME": get_result_code("events", "project"),
        "open_circle(ID)": run_python_client(PYTHON_SOURCE, realm_id),
        "openCircle(ID)": run_typescript_client(TYPESCRIPT_SOURCE, realm_id, beta.url),
    }
    creation_code = get_result_code("realm", "create", "project")
    is_correct = set(codes.values()) <= {"success", "replica_behind"} and creation_code != "success"
    return is_correct, f"{codes}; realm create NAME: {creation_code}"


run_case(run_scenario, EXPECTED)
