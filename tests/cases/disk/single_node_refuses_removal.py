"""After redactions have used their room, a full station of one node refuses to remove a member, who keeps reading.

Usage grows in steps, such as a log segment, which exceed the 0.5% between the limits of erasures and removals.
`--control` leaves out the redactions.
"""

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_python_client,
    summarize_result,
)

CLIENT_SOURCE = """
    import asyncio, contextlib, sys
    import realmlog

    async def main():
        async with realmlog.connect("alpha") as client:
            circle, posts = await client.open_circle("project"), []
            while len(posts) < 8000:
                posts += await asyncio.gather(*(circle.post_message("x") for _ in range(250)))
            with contextlib.suppress(realmlog.RealmlogError, TimeoutError):
                while True:
                    await asyncio.wait_for(circle.post_message("f" * 32768), 5)
            with contextlib.suppress(realmlog.RealmlogError, TimeoutError):
                while posts and sys.argv[1] == "redact":
                    await asyncio.wait_for(asyncio.gather(*(circle.redact_message(post.event_id) for post in posts[:20])), 5)
                    del posts[:20]
            print(len(posts))

    asyncio.run(main())
"""


def run_scenario():
    budget_kib = 16384
    (node,) = create_organization("alpha", tables=f'[storage]\ndisk_budget = "{budget_kib} KiB"\n')
    add_person("member", "alpha", [node])
    realm = create_realm("project", "alpha", "member")
    remaining_count = run_python_client(CLIENT_SOURCE, "keep" if IS_CONTROL else "redact")
    member = get_person_reference("member")
    removal = run_cli("member", "remove", realm, member, "-c", "alpha", "--retry-timeout", "20s", check=False)
    usage = node.get_disk_usage()
    percent = usage["used_bytes"] / budget_kib / 10.24
    return removal.returncode == 0, f"{summarize_result(removal)}; {remaining_count=} {percent=:.2f} {usage}"


run_case(run_scenario, "a full station removes a member")
