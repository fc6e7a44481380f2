"""A node exits if it commits a post while no file descriptor is free.

The node's soft limit is 0 during five posts on an open connection. The control leaves the limit unchanged.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_python_client

CLIENT_SOURCE = """
import asyncio, os, resource, sys
import realmlog

async def main():
    process_id, is_control = int(sys.argv[1]), sys.argv[2] == "True"
    async with realmlog.connect() as client:
        circle = await client.open_circle("project")
        await circle.post_message("first post")
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits if is_control else (0, limits[1]))
        asyncio.get_running_loop().call_later(20, os._exit, 0)
        for index in range(5):
            await circle.post_message(f"post {index}")
            print("committed", flush=True)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)

asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    commit_count = run_python_client(CLIENT_SOURCE, node.process.pid, IS_CONTROL).count("committed")
    status = node.process.poll()
    return commit_count == 5 and status is None, f"{commit_count} of 5 posts committed; the exit status is {status}"


run_case(run_scenario, "the posts commit, and the node keeps running")
