"""A client of 0.3.0, which ignores `is_extended`, gets no part of a transaction from `record-changes`.

The range has a value that has been replaced and erased since, and two transactions that exceed one page follow it.
The client follows `next` with its first `through`. The control erases nothing.
"""

from harness import IS_CONTROL, create_organization, create_realm, run_case, run_cli, run_json, run_python_client

PUT_COUNT = 600
SOURCE = f"""
    async def count_listed_puts():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")
            for name in "later-first", "later-second":
                puts = [realmlog.Put(f"{{name}}-{{index}}", "") for index in range({PUT_COUNT})]
                await circle.commit_transaction(puts)
            query, keys = {{"after": "0.0", "through": sys.argv[1]}}, []
            while query["after"]:
                page = await circle._session.fetch_json(f"/circles/{{circle.id}}/record-changes", **query)
                keys += [change["record"]["key"] or "" for change in page["changes"]]
                query["after"] = page["next"]
            print(sum(key.startswith("later-") for key in keys))
    asyncio.run(count_listed_puts())
"""


def run_scenario():
    create_organization("alpha")
    create_realm("project", "alpha")
    cursor = run_json("record", "put", "project", "key", "first", "-c", "alpha")["cursor"]
    run_cli("record", "put", "project", "key", "second", "--expect", "any", "-c", "alpha")
    if not IS_CONTROL:
        run_cli("record", "erase", "project", "key", "-c", "alpha")
    put_count = int(run_python_client(SOURCE, cursor))
    return put_count % PUT_COUNT == 0, f"the changes have {put_count} puts of two transactions of {PUT_COUNT}"


run_case(run_scenario, "the changes have all puts of each transaction, or none")
