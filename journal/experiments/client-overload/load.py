"""Offers posts through the Python SDK with its defaults. run.py describes the arguments."""

import asyncio
import json
import sys
import time

import realmlog

BODY = bytes(256)


async def main(rates: list[int]) -> None:
    async with realmlog.connect() as client:
        circle, samples, tasks = await client.create_realm("load"), [], set()
        failures: dict[str, int] = {}
        start = time.monotonic()

        async def post_message(due: float) -> None:
            try:
                await circle.post_message(BODY)
                samples.append((due, time.monotonic() - start))
            except realmlog.RealmlogError as error:
                key = f"{int(due)} {error.code}"
                failures[key] = failures.get(key, 0) + 1

        async def post_in_loop() -> None:
            while (now := time.monotonic() - start) < len(rates):
                await post_message(now)

        if rates[0] == 0:
            await asyncio.gather(*(post_in_loop() for _ in range(4000)))
        for tick in range(100 * len(rates)):
            # Yielding at every late tick would slow the arrivals to the SDK's pace.
            if (delay := start + tick / 100 - time.monotonic()) > 0 or tick % 20 == 0:
                await asyncio.sleep(delay)
            for _ in range(rates[tick // 100] // 100):
                task = asyncio.create_task(post_message(tick / 100))
                tasks.add(task)
                task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)
        print("done", flush=True)
        sys.stdin.readline()
        print(json.dumps({"samples": samples, "failures": failures}))


asyncio.run(main(json.loads(sys.argv[1])))
