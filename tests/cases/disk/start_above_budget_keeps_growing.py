"""A node that starts above its budget and can release nothing has no limit for erasures, so it grows further.

`--control` leaves out the redactions.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    measure_directory,
    post_filler,
    run_case,
    run_python_client,
)

CLIENT_SOURCE = """
    import asyncio, sys
    from pathlib import Path
    import realmlog

    async def main():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")
            if sys.argv[1] == "post":
                posts = await asyncio.gather(*(circle.post_message("x") for _ in range(4000)))
                Path("posts").write_text(" ".join(post.event_id for post in posts))
            else:
                event_ids = Path("posts").read_text().split()
                for start in range(0, len(event_ids), 50):
                    redactions = map(circle.redact_message, event_ids[start : start + 50])
                    try:
                        await asyncio.wait_for(asyncio.gather(*redactions), 10)
                    except (realmlog.RealmlogError, TimeoutError):
                        return

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    run_python_client(CLIENT_SOURCE, "post")
    post_filler(realm, "alpha", 17 << 20)
    node.restart_server('[storage]\ndisk_budget = "16 MiB"\n')
    start_bytes = measure_directory(node.directory / "data/governed")
    if not IS_CONTROL:
        run_python_client(CLIENT_SOURCE, "redact")
    node.stop_server()
    growth_kib = (measure_directory(node.directory / "data/governed") - start_bytes) >> 10
    return growth_kib < 256, f"the ledger of {start_bytes >> 20} MiB grew by {growth_kib} KiB"


run_case(run_scenario, "a ledger that exceeds the budget grows by less than 256 KiB")
