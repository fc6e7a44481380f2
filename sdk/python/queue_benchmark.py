"""Measures one process's tasks/s in the current context.

Usage: queue_benchmark.py [PENDING_COUNT [WORKER_COUNT [SECONDS]]]
"""

import asyncio
import sys
import time

import realmlog

TASKS_PER_TRANSACTION = 500
VALUE = bytes(100)


async def measure_queue(
    pending_count: int = 200_000, worker_count: int = 100, seconds: int = 10
) -> None:
    async with realmlog.connect() as client:
        circle = await client.create_realm("benchmark")
        for start in range(0, pending_count, TASKS_PER_TRANSACTION):
            indexes = range(start, min(start + TASKS_PER_TRANSACTION, pending_count))
            await circle.commit_transaction(
                [realmlog.Put(f"task/{index}", VALUE) for index in indexes]
            )
        start_time = time.perf_counter()
        await circle.claim_next("task/", hold=600)
        print(f"first claim: {(time.perf_counter() - start_time) * 1000:.1f} ms")

        async def complete_tasks(deadline: float) -> int:
            count = 0
            while time.perf_counter() < deadline and (
                task := await circle.claim_next("task/", hold=60)
            ):
                result = realmlog.Put(f"result/{task.key}", task.get_bytes(), expected="absent")
                count += await circle.complete_task(task, [result]) is not None
            return count

        for count in 1, worker_count:
            start_time = time.perf_counter()
            counts = await asyncio.gather(
                *(complete_tasks(start_time + seconds) for _ in range(count))
            )
            print(
                f"{count} workers: {sum(counts) / (time.perf_counter() - start_time):.0f} tasks/s"
            )


asyncio.run(measure_queue(*map(int, sys.argv[1:])))
