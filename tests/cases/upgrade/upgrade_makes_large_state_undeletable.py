"""A station that has grown without standby room, and uses under 70% of its budget, refuses redactions and deletions for good.

An upgrade from 0.2.0 leaves that state, and so does a lowered budget, which the case uses. The standby room counts the
records a second time, so the station takes content again only after deletions. It has an archive.
`--control` keeps the budget. `--keep-records` posts without those deletions.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    get_doctor_line,
    run_case,
    run_cli,
    run_json,
    run_python_client,
    summarize_result,
)

TABLE = '[storage]\ndisk_budget = "{} MiB"\nmin_local_history = "2s"\n'
CLIENT_SOURCE = """
    import asyncio, sys
    import realmlog

    async def main():
        async with realmlog.connect("alpha") as client:
            circle, indexes = await client.open_circle("project"), iter(range(int(sys.argv[2])))

            async def write_records():
                for index in indexes:
                    await (circle.put_record(str(index), "x") if sys.argv[1] == "put" else circle.delete_record(str(index)))
            await asyncio.gather(*(write_records() for _ in range(256)))

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE.format(24) + create_archive_table("archive"))
    realm = create_realm("project", "alpha")
    run_python_client(CLIENT_SOURCE, "put", "105000")
    time.sleep(10)
    event_id = run_json("post", realm, "secret")["event_id"]
    earlier_line = get_doctor_line(node, "disk")
    node.stop_server()
    node.write_configuration(TABLE.format(24 if IS_CONTROL else 16) + create_archive_table("archive"))
    node.start_server()
    time.sleep(5)
    results = [
        run_cli("message", "redact", realm, event_id, "--retry-timeout", "30s", check=False),
        run_cli("record", "delete", realm, "104999", "--retry-timeout", "5s", check=False),
    ]
    if not any(result.returncode for result in results):
        if "--keep-records" not in sys.argv:
            run_python_client(CLIENT_SOURCE, "delete", "50000")
        results.append(run_cli("post", realm, "later", "--retry-timeout", "30s", check=False))
    summaries = [summarize_result(result, 170) for result in results]
    description = f"before: {earlier_line}; after: {get_doctor_line(node, 'disk')}; {summaries}"
    return not any(result.returncode for result in results), description


run_case(run_scenario, "the restarted station commits a redaction and deletions, and then a post")
