"""Other workers' listings evict a named worker's record version, and its `put` then overwrites a newer value.

All workers of one REALMLOG_HOME share the 262,144 entries, and each worker's listing has entries of its own. So 16 workers that
list 20,000 records once each evict everything. A missing entry means `--expect any`. `--control` leaves out the listings.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    run_case,
    run_cli,
    run_python_client,
    summarize_result,
)

CLIENT_SOURCE = """
    import asyncio
    import realmlog

    async def main():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")
            for start in range(0, 20_000, 1000):
                await asyncio.gather(*(circle.put_record(f"task-{index}", "x") for index in range(start, start + 1000)))

    asyncio.run(main())
"""


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    run_python_client(CLIENT_SOURCE)
    run_cli("record", "put", "project", "counter", "1", "--expect", "absent", "--worker", "setup")
    run_cli("record", "get", "project", "counter", "--worker", "slow")
    run_cli("record", "put", "project", "counter", "100", "--expect", "any", "--worker", "fast")
    for index in range(0 if IS_CONTROL else 16):
        run_cli("record", "list", "project", "--prefix", "task-", "--worker", f"lister-{index}")
    put = run_cli("record", "put", "project", "counter", "2", "--worker", "slow", check=False)
    value = run_cli("record", "get", "project", "counter", "--worker", "setup").stdout
    return value == "100", f"the outdated put exited with {summarize_result(put)}, and the value is {value}"


run_case(run_scenario, "the put after an outdated read fails with status 5 or 2, and the value stays 100")
