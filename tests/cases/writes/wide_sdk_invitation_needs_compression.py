"""The SDKs' 4,096 additions of one member must pass nginx's default body limit.

Promise: WEB-2. Needs nginx. All additions name one circle, so only the first commits. The control connects directly.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    run_case,
    run_cli,
    run_python_client,
    run_typescript_client,
    start_nginx,
)

PYTHON_SOURCE = """
import asyncio, sys
import realmlog

async def main():
    async with realmlog.connect(sys.argv[1]) as client, realmlog.connect("guest") as guest:
        circle = await client.open_circle("project")
        additions = (circle.add_member(guest.credential.identity, "writer") for _ in range(4096))
        results = await asyncio.gather(*additions, return_exceptions=True)
        print(*sorted({getattr(result, "code", "committed") for result in results}))

asyncio.run(main())
"""
TYPESCRIPT_SOURCE = """
const circle = await realmlog.connect(process.argv[2]).openCircle("project");
const { identity } = realmlog.connect("guest").credential;
const results = await Promise.allSettled(Array.from({ length: 4096 }, () => circle.addMember(identity, "writer")));
console.log(...[...new Set(results.map((result) => result.reason?.code ?? "committed"))].sort());
process.exit(0);
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "guest", "-o", "guest.json", "--credential", "alpha-admin.json")
    run_cli("context", "add", "guest", "--credential", "guest.json", "--endpoint", node.url)
    results = []
    url = node.url if IS_CONTROL else start_nginx(node.url)
    run_cli("context", "add", "nginx", "--credential", "alpha.json", "--endpoint", url)
    for run_client, source in (run_python_client, PYTHON_SOURCE), (run_typescript_client, TYPESCRIPT_SOURCE):
        results.append(run_client(source, "nginx"))
        run_cli("member", "remove", "project", "guest", "-c", "alpha", check=False)
    return set(results) == {"already_member committed"}, results


run_case(run_scenario, "the station judges every addition")
