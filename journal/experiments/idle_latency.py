"""Times posts in an idle federation, and their arrival at another organization's subscriber.

Usage: idle_latency.py BINARY, with the Python SDK of that binary's version on the path.
"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time

import realmlog

POST_COUNT = 300
PAUSE_SECONDS = 0.05


def run_command(*arguments: str) -> str:
    return subprocess.check_output([sys.argv[1], *arguments], text=True)


def format_quantiles(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return " ".join(
        f"p{rank} {ordered[len(ordered) * rank // 100] * 1000:.1f}" for rank in (50, 99)
    )


async def measure_latency(realm_id: str) -> None:
    async with realmlog.connect("alice@alpha") as alice, realmlog.connect("bob@beta") as bob:
        circle = await alice.open_circle(realm_id)
        subscription = aiter((await bob.open_circle(realm_id)).subscribe())
        commit_times, arrival_times = [], []

        async def wait_for_message(body: bytes) -> float:
            while (await anext(subscription)).content != body:
                pass
            return time.perf_counter()

        for index in range(POST_COUNT):
            body = f"message {index}".encode()
            arrival = asyncio.create_task(wait_for_message(body))
            await asyncio.sleep(PAUSE_SECONDS)
            start_time = time.perf_counter()
            await circle.post_message(body)
            commit_times.append(time.perf_counter() - start_time)
            arrival_times.append(await arrival - start_time)
        print("post", format_quantiles(commit_times), "subscriber", format_quantiles(arrival_times))


with tempfile.TemporaryDirectory() as home:
    os.environ["REALMLOG_HOME"] = home
    run_command("dev", "up", "--organizations", "2", "--nodes", "3")
    try:
        created_id = run_command("realm", "create", "idle").split()[2]
        run_command("invite", run_command("whoami", "-c", "bob@beta").splitlines()[0], "idle")
        time.sleep(1)
        asyncio.run(measure_latency(created_id))
    finally:
        run_command("dev", "down")
