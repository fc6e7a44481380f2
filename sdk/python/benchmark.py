"""Measures one process's committed events/s in the current context. Usage: benchmark.py [COUNT]"""

import asyncio
import sys
import time

import realmlog

CONCURRENT_WRITES = 2000
BODY = bytes(256)


async def measure_throughput(event_count: int) -> None:
    async with realmlog.connect() as client:
        circle = await client.create_realm("benchmark")
        indexes = iter(range(event_count))

        async def post_messages() -> None:
            for _ in indexes:
                await circle.post_message(BODY)

        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        await asyncio.gather(*(post_messages() for _ in range(CONCURRENT_WRITES)))
        rate = event_count / (time.perf_counter() - start_time)
        cpu_microseconds = (time.process_time() - start_cpu_time) / event_count * 1e6
        message_count = (await circle.get_head())["event_count"] - 1
        if message_count != event_count:
            sys.exit(f"the log has {message_count} messages, expected {event_count}")
        print(f"{rate:.0f} events/s, {cpu_microseconds:.0f} us of client CPU per event")


asyncio.run(measure_throughput(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000))
