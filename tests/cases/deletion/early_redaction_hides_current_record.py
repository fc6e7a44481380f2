"""A record's current value is readable until the node releases it, if a redaction of its put committed before the put.

With --control the redaction is not sent. It needs the Python SDK's dependencies.
"""

import os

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

EXPECTED = "`record get` gives the same answer before and after the node releases the record's commit"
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


def read_record():
    result = run_cli("record", "get", "project", "key", "--retry-timeout", "5s", "-c", "alpha", check=False)
    return result.returncode, (result.stdout + result.stderr).strip()[:200]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    archive_directory = enable_archive([node], "32 MiB")
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("realm", "create", "filler", "-c", "alpha")
    run_python_client(CLIENT_SOURCE)
    answer_before = read_record()
    wait_until(lambda: find_files_with(archive_directory, "current-value"), 60, "the value is archived")
    for _ in range(60):
        post_message("filler", os.urandom(250_000).hex())
    wait_until(lambda: not find_files_with(node.directory / "data", "current-value"), 60, "the value is released")
    answer_after = read_record()
    return answer_before == answer_after, f"before: {answer_before}; after: {answer_after}"


run_case(run_scenario, EXPECTED)
