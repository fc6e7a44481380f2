"""Redactions use up the room that a full station keeps for erasures, and it then refuses to remove a member, who keeps reading.

The station has three nodes, so its followers need room too, and no archive.
`--control` leaves out the redactions.
"""

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    get_doctor_line,
    get_person_reference,
    run_case,
    run_cli,
    run_python_client,
    summarize_result,
)

CLIENT_SOURCE = """
    import asyncio, contextlib, sys
    import realmlog

    async def repeat_until_refused(operation, task_count):
        async def repeat_operation():
            # `IndexError` means that every post is redacted.
            with contextlib.suppress(realmlog.RealmlogError, TimeoutError, IndexError):
                while True:
                    await asyncio.wait_for(operation(), 10)
        await asyncio.gather(*(repeat_operation() for _ in range(task_count)))

    async def main():
        async with realmlog.connect("alpha") as client:
            circle, posts = await client.open_circle("project"), []
            for _ in range(60):
                posts += await asyncio.gather(*(circle.post_message("x") for _ in range(250)))
            await repeat_until_refused(lambda: circle.post_message("f" * 16384), 4)
            if sys.argv[1] == "redact":
                await repeat_until_refused(lambda: circle.redact_message(posts.pop().event_id), 16)

    asyncio.run(main())
"""


def run_scenario():
    nodes = create_organization("alpha", 3, tables='[storage]\ndisk_budget = "16 MiB"\n')
    add_person("member", "alpha", nodes)
    realm = create_realm("project", "alpha", "member")
    run_python_client(CLIENT_SOURCE, "keep" if IS_CONTROL else "redact")
    member = get_person_reference("member")
    removal = run_cli("member", "remove", realm, member, "-c", "alpha", "--retry-timeout", "10s", check=False)
    return removal.returncode == 0, f"the removal: {summarize_result(removal)}; {get_doctor_line(nodes[0], 'disk')}"


run_case(run_scenario, "a full station removes a member")
