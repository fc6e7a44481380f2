"""A value stays in the archive if its redaction was archived before the record's next write made it take effect.

With --control the value is redacted after that write. It needs the Python SDK's dependencies.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    enable_archive,
    find_files_with,
    post_message,
    run_case,
    run_cli,
    run_python_client,
    wait_until,
)

EXPECTED = "the archive lacks the redacted value once it has a later commit"
CLIENT_SOURCE = f"""
    import asyncio, realmlog
    from realmlog.circle import RECORD_BODY, create_record_action
    from realmlog.submission import Draft, sign_draft, submit_once

    async def main():
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")
            action = create_record_action("record.put", await circle.hash_record_key("key"))
            draft = Draft(circle.id, action, RECORD_BODY.encode({{"key": "key", "value": b"current-value"}}))
            put = sign_draft(client.credential, circle.id, await circle._session.get_basis(), draft)
            if not {IS_CONTROL}:
                await circle.send_action({{"type": "message.redact", "author": client.credential.identity, "post": put.event_id}})
            (outcome,) = await submit_once(client.connection, [put])
            assert isinstance(outcome, dict), outcome

    asyncio.run(main())
"""


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    archive_directory = enable_archive([node], "32 MiB")
    run_cli("realm", "create", "project", "-c", "alpha")
    run_python_client(CLIENT_SOURCE)
    wait_until(lambda: find_files_with(archive_directory, "current-value"), 60, "the value is archived")
    run_cli("record", "put", "project", "key", "next-value", "-c", "alpha")
    if IS_CONTROL:
        run_cli("record", "erase", "project", "key", "-c", "alpha")
    # The second volume starts only after the erasures of the first.
    for text in ("first-marker", "second-marker"):
        post_message("project", text)
        wait_until(lambda text=text: bool(find_files_with(archive_directory, text)), 60, f"{text} is archived")
    has_value = bool(find_files_with(archive_directory, "current-value"))
    return not has_value, f"the archive has the value: {has_value}"


run_case(run_scenario, EXPECTED)
