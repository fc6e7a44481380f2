"""A client across os.fork and across event loops."""

import subprocess
import sys

FORK_PROGRAM = """
import asyncio, os, sys, realmlog

async def report_codes(circle):
    results = await asyncio.gather(
        circle.list_records(), circle.post_message("child"), return_exceptions=True
    )
    print(*(getattr(result, "code", result) for result in results), flush=True)

async def post_with_new_client(circle):
    async with realmlog.connect() as client:
        await client.get_circle(circle.realm_id).post_message("own")

loop, client = asyncio.new_event_loop(), realmlog.connect()
circle = loop.run_until_complete(client.create_realm("fork"))
subscription = circle.subscribe()
loop.run_until_complete(anext(subscription))
if os.fork() == 0:
    asyncio.run(post_with_new_client(circle))
    # The inherited loop runs while the parent's subscription has unread data.
    loop.run_until_complete(asyncio.sleep(0.5))
    loop.run_until_complete(report_codes(circle))
    asyncio.run(report_codes(circle))
    loop.run_until_complete(client.connection.close())
    sys.exit()
os.wait()
loop.run_until_complete(circle.post_message("parent"))
print(*(loop.run_until_complete(anext(subscription)).text for _ in range(2)))
asyncio.run(report_codes(circle))
"""


def test_forked_child_gets_an_error_and_leaves_the_parent_intact(federation):
    command = [sys.executable, "-c", FORK_PROGRAM]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    expected = ["closed closed", "closed closed", "own parent", "closed closed"]
    assert result.stdout.splitlines() == expected, result.stderr
