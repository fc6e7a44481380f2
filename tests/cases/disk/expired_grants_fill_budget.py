"""Expired grants fill the disk budget of a station with a working archive for good, and it refuses all content.

A person issues agents that expire after 10 s and never write. The budget is the documented minimum; a larger one only takes longer.
`--control` writes 40 MiB of messages instead.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    get_doctor_line,
    post_filler,
    run_case,
    run_cli,
    run_python_client,
    summarize_result,
)

TABLE = '[storage]\ndisk_budget = "16 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'
CLIENT_SOURCE = """
    import asyncio, time
    import realmlog

    async def main():
        count, deadline = 0, time.monotonic() + 80
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")

            async def issue_grants():
                nonlocal count
                while count < 30_000 and time.monotonic() < deadline:
                    try:
                        await asyncio.wait_for(client.delegate_agent("worker", circles=[circle], lifetime=10), 10)
                    except (realmlog.RealmlogError, TimeoutError):
                        # Live grants hold standby room, which their expiry frees.
                        continue
                    count += 1
            await asyncio.gather(*(issue_grants() for _ in range(64)))
        print(count)

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE + create_archive_table("archive"))
    realm = create_realm("project", "alpha")
    if IS_CONTROL:
        post_filler(realm, "alpha", 40 << 20)
    grant_count = 0 if IS_CONTROL else int(run_python_client(CLIENT_SOURCE))
    time.sleep(25)
    post = run_cli("post", realm, "x" * 4096, "--retry-timeout", "30s", check=False)
    return (
        post.returncode == 0,
        f"after {grant_count} grants, the post: {summarize_result(post)}; {get_doctor_line(node, 'disk')}",
    )


run_case(run_scenario, "once the grants have expired, the station takes a post within 55 s")
