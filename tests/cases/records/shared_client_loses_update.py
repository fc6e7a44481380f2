"""Tasks of one Python client, and commands under one program, lose updates with `get` and `put`.

Twenty tasks of one client each increment a counter with `get_record` and `put_record`, and repeat after `version_conflict`.
The client keeps one version per record and replaces it at any task's read or write, so an outdated put is accepted.
In the second part, worker A reads, worker B writes without a read, worker C reads, and worker A writes.
`--control` gives each task its own client and each worker a name.
"""

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, run_python_client

CLIENT_SOURCE = """
    import asyncio, contextlib, sys
    import realmlog

    async def increment_counter(circle, index):
        await asyncio.sleep(index * 0.01)
        for _ in range(500):
            value = int((await circle.get_record("counter")).text)
            await asyncio.sleep(0.05)
            try:
                await circle.put_record("counter", str(value + 1))
                return 1
            except realmlog.RealmlogError as error:
                if error.code != "version_conflict":
                    return 0
        return 0

    async def update_counter(circle, index):
        await asyncio.sleep(index * 0.01)
        for _ in range(500):
            record = await circle.get_record("updated")
            await asyncio.sleep(0.05)
            if await circle.update_record(record, str(int(record.text) + 1)):
                return

    async def main():
        async with contextlib.AsyncExitStack() as stack:
            clients = [await stack.enter_async_context(realmlog.connect("alpha")) for _ in range(int(sys.argv[1]))]
            circles = [await client.open_circle("project") for client in clients]
            print(sum(await asyncio.gather(*(increment_counter(circles[index % len(circles)], index) for index in range(20)))))
            await asyncio.gather(*(update_counter(circles[index % len(circles)], index) for index in range(20)))

    asyncio.run(main())
"""


def run_worker(name, *arguments):
    return run_cli("record", *arguments, *["--worker", name] * IS_CONTROL, check=False)


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    for key in ("counter", "updated", "setting"):
        run_cli("record", "put", "project", key, "0", "--expect", "absent")
    confirmed_count = int(run_python_client(CLIENT_SOURCE, 20 if IS_CONTROL else 1))
    counter = int(run_cli("record", "get", "project", "counter").stdout)
    update_count = int(run_cli("record", "get", "project", "updated").stdout)

    run_worker("a", "get", "project", "setting")
    newer_put = run_worker("b", "put", "project", "setting", "newer")
    run_worker("c", "get", "project", "setting")
    outdated_put = run_worker("a", "put", "project", "setting", "outdated")
    # These four commands equal one worker's two rounds, so only the SDK's result decides the exit status.
    return counter == confirmed_count and update_count == 20, (
        f"20 increments with update_record gave {update_count}; "
        f"{confirmed_count} increments were confirmed, and the counter is {counter}; "
        f"the CLI's puts exited with {newer_put.returncode} and {outdated_put.returncode}"
    )


run_case(run_scenario, "the counter equals the number of confirmed increments, and is 20 with update_record")
