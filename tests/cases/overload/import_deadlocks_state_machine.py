"""Raft apply deadlocks when an imported commit's basis is in released history. The archive is healthy throughout.

The new station has min_local_history = "1s" and a budget of 32 MiB. The transferred realm ends with 200 posts that share
one valid basis. With --control each of those posts has the head as its basis. It needs the Python SDK's dependencies.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    enable_archive,
    run_case,
    run_cli,
    run_python_client,
    start_process,
)

EXPECTED = "the new station takes the realm over, and its own realm keeps committing"
STALL_SECONDS = 30
CLIENT_SOURCE = f"""
    import asyncio, os, realmlog
    from realmlog.submission import Draft, sign_draft, submit_once

    async def main():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")
            for _ in range(200):
                if {IS_CONTROL}:
                    await circle._session.get_head()
                basis = await circle._session.get_basis()
                draft = Draft(circle.id, {{"type": "message.post"}}, os.urandom(200_000))
                (outcome,) = await submit_once(client.connection, [sign_draft(client.credential, circle.id, basis, draft)])
                assert isinstance(outcome, dict), outcome
                await asyncio.sleep(0.05)
            print(circle.id)

    asyncio.run(main())
"""


def post_to_own_realm():
    return run_cli("post", "own", "text", "--retry-timeout", "15s", "-c", "beta", check=False).returncode


def run_scenario():
    create_organization("alpha", worker_threads=None)
    (node,) = create_organization("beta", worker_threads=None)
    archive_directory = enable_archive([node], "32 MiB")
    run_cli("realm", "create", "own", "-c", "beta")
    create_shared_realm("project")
    # Their ids take over an eighth of the budget, so that the new station gives up the basis window.
    run_cli("post", "project", "--lines", "--file", "-", "-c", "alpha", input="small-post\n" * 120_000)
    realm_id = run_python_client(CLIENT_SOURCE)
    node.run_command("station", "accept-transfer", realm_id, "--output", "acceptance.json")
    start_process([BINARY, "realm", "transfer", "acceptance.json", "-c", "alpha"], "transfer.log")

    def is_taken_over():
        return "has taken over a realm" in Path(f"{node.directory}.log").read_text()

    volume_count, progress_time = 0, time.monotonic()
    while not is_taken_over() and time.monotonic() - progress_time < STALL_SECONDS:
        time.sleep(1)
        if (count := len(list(archive_directory.glob("*/*/*")))) > volume_count:
            volume_count, progress_time = count, time.monotonic()
    post_status = post_to_own_realm()
    actual = f"taken over: {is_taken_over()}; a post to the station's own realm has exit status {post_status}"
    if is_taken_over() and post_status == 0:
        return True, actual
    node.process.kill()
    node.process.wait()
    node.start_server()
    time.sleep(10)
    return False, f"{actual}, and {post_to_own_realm()} after a restart; taken over after it: {is_taken_over()}"


run_case(run_scenario, EXPECTED)
