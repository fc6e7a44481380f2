"""Redactions use up the room that a full station keeps for erasures, and it then refuses further ones.

The station has one node and no archive. It must still remove a member. `--control` redacts only 100 messages.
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

    async def main():
        async with realmlog.connect("alpha") as client:
            circle, posts = await client.open_circle("project"), []
            while len(posts) < int(sys.argv[1]):
                posts += await asyncio.gather(*(circle.post_message("x") for _ in range(100)))
            with contextlib.suppress(realmlog.RealmlogError, TimeoutError):
                while True:
                    await asyncio.wait_for(circle.post_message("f" * 32768), 10)
            with contextlib.suppress(realmlog.RealmlogError, TimeoutError):
                while posts:
                    await asyncio.wait_for(asyncio.gather(*(circle.redact_message(post.event_id) for post in posts[:20])), 10)
                    del posts[:20]
            print(len(posts))

    asyncio.run(main())
"""


def run_scenario():
    nodes = create_organization("alpha", tables='[storage]\ndisk_budget = "16 MiB"\n')
    add_person("member", "alpha", nodes)
    realm = create_realm("project", "alpha", "member")
    remaining_count = int(run_python_client(CLIENT_SOURCE, "100" if IS_CONTROL else "15000"))
    member = get_person_reference("member")
    removal = run_cli("member", "remove", realm, member, "-c", "alpha", "--retry-timeout", "10s", check=False)
    assert removal.returncode == 0, f"the removal: {summarize_result(removal)}"
    return remaining_count == 0, f"{remaining_count} messages are not redacted; {get_doctor_line(nodes[0], 'disk')}"


run_case(run_scenario, "a full station redacts every message")
