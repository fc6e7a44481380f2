"""The Python and TypeScript SDKs send an invitation to 300 circles in several batches, and so in several commits.

The member's streams then skip the backlog of the later circles. The control invites to 100 circles.
"""

from harness import (
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
)

CIRCLE_COUNT = 100 if IS_CONTROL else 300
PYTHON_SOURCE = """
import asyncio, sys
import realmlog

async def main():
    async with realmlog.connect("proxy") as client, realmlog.connect("python") as guest:
        circles = [await client.open_circle(path) for path in sys.argv[1:]]
        print(len(await client.invite_member(guest.credential.identity, circles)))

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const client = realmlog.connect("proxy");
const circles = [];
for (const path of process.argv.slice(2)) circles.push(await client.openCircle(path));
console.log((await client.inviteMember(realmlog.connect("typescript").credential.identity, circles)).length);
process.exit(0);
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    paths = [f"project/circle-{index}" for index in range(CIRCLE_COUNT)]
    for path in paths:
        run_cli("circle", "create", path)
    request_paths, results = [], {}
    proxy = FaultProxy(node, lambda path, body: request_paths.append(path))
    run_cli("context", "add", "proxy", "--credential", "alpha.json", "--endpoint", proxy.url)
    for name, run_client, source in (
        ("python", run_python_client, PYTHON_SOURCE),
        ("typescript", run_typescript_client, TYPESCRIPT_SOURCE),
    ):
        run_cli("grant", "issue", name, "-o", f"{name}.json", "-c", "alpha", "--credential", "alpha-admin.json")
        run_cli("context", "add", name, "--credential", f"{name}.json", "--endpoint", node.url)
        request_paths.clear()
        results[name] = int(run_client(source, *paths)), request_paths.count("/v1/batch")
    return set(results.values()) == {(CIRCLE_COUNT + 1, 1)}, f"(membership count, batch count): {results}"


run_case(run_scenario, "each SDK sends all memberships in one batch")
