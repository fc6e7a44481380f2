import asyncio
import sys

import realmlog


async def main() -> None:
    async with realmlog.connect() as client:
        tasks = await client.open_circle(sys.argv[1])
        async for task in tasks.claim_records(lambda task: task.text.startswith("todo "), hold=5):
            if await tasks.update_record(task, "done " + task.text.removeprefix("todo ").upper()):
                print(task.key, flush=True)


asyncio.run(main())
