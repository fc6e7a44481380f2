"""A client that measures a hold from its own clock and the realm's last commit, instead of asking for station time."""

import json
import time

from harness import run_json, run_python_client

SOURCE = """
    from realmlog.protocol import RECORD_BODY

    async def main():
        realm, key, action = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])
        async with realmlog.connect("alpha") as client:
            circle = await client.open_circle(realm)
            action["expected"] = "any"
            try:
                await circle.send_action(action, RECORD_BODY.encode({"key": key, "value": b"todo"}))
                print("held")
            except realmlog.RealmlogError as error:
                print(error.code)

    asyncio.run(main())
"""


def hold_record(realm, key, hold_seconds):
    """Hold the existing record `key` as `alpha`, and return whether that committed."""
    events = run_json("events", realm, "-c", "alpha")["events"]
    action = next(event["action"] for event in events if event.get("key") == key)
    start_ms = max(events[-1]["timestamp"], int(time.time() * 1000))
    outcome = run_python_client(SOURCE, realm, key, json.dumps(action | {"hold_until": start_ms + hold_seconds * 1000}))
    assert outcome in ("held", "invalid_request"), outcome
    return outcome == "held"
