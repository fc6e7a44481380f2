"""An invitation to 4,000 circles fails behind nginx's default settings, because it is one request of over 1 MiB.

Promises: WEB-2, CORE-6 (4,096 circles). Needs nginx. The control sends the invitation directly to the node.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_python_client, start_nginx

CIRCLE_COUNT = 4000
CLIENT_SOURCE = """
import asyncio, sys
import realmlog

async def main():
    async with realmlog.connect() as client:
        circle = await client.open_circle("project")
        for start in range(0, int(sys.argv[1]), 50):
            await asyncio.gather(*(circle.create_circle(f"circle-{index}") for index in range(start, start + 50)))

asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "guest", "-o", "guest.json", "--credential", "alpha-admin.json")
    run_python_client(CLIENT_SOURCE, CIRCLE_COUNT)
    paths = [f"project/circle-{index}" for index in range(CIRCLE_COUNT)]
    result = run_cli(
        "invite", "guest", *paths, "--endpoint", node.url if IS_CONTROL else start_nginx(node.url), check=False
    )
    return result.returncode == 0, f"status {result.returncode}: {result.stderr.strip()[:300]}"


run_case(run_scenario, "the invitation succeeds")
