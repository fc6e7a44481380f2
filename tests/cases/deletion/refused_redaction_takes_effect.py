"""In a closed realm, Python's `redact_message` raises a definite error and erases the body.

The same action destroys a record's current value, which an open realm protects. `--control` leaves the realm open.
"""

import json
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    run_python_client,
)

CLIENT_SOURCE = """
    import asyncio, json, sys
    import realmlog

    async def get_outcome(write):
        try:
            await write
            return "success"
        except realmlog.UnknownOutcomeError:
            return "unknown"
        except realmlog.RealmlogError as error:
            return error.code

    async def main():
        post, put = sys.argv[1:]
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle("project")
            author = (await circle.get_event(put)).author
            action = {"type": "message.redact", "post": put, "author": {name: author[name] for name in ("organization", "person")}}
            print(json.dumps([await get_outcome(circle.redact_message(post)), await get_outcome(circle.send_action(action))]))

    asyncio.run(main())
"""


def run_scenario():
    create_organization("alpha")
    realm = create_realm("project", "alpha")
    event_ids = [
        run_json("post", realm, "text")["event_id"],
        run_json("record", "put", realm, "key", "value")["event_id"],
    ]
    if not IS_CONTROL:
        run_cli("realm", "close", realm)
    outcomes = json.loads(run_python_client(CLIENT_SOURCE, *event_ids))
    time.sleep(3)
    results = list(zip(outcomes, (read_body_status(realm, event_id, "alpha") for event_id in event_ids)))
    has_passed = all(outcome in ("success", "unknown") or status == "available" for outcome, status in results)
    return (
        has_passed,
        f"outcome and body_status of the message: {results[0]}, of the current record value: {results[1]}",
    )


run_case(run_scenario, "a redaction that raises a definite error has no effect")
