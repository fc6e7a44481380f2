"""A consumer that matches redactions by `message_id` keeps the record values that `record erase` has erased.

Promise: api.md, "An event". The control redacts a message instead.
"""

import json

from harness import IS_CONTROL, create_organization, create_realm, run_cli, run_comparison_case, run_json


def run_scenario():
    create_organization("alpha")
    realm = create_realm("project", "alpha")
    if IS_CONTROL:
        run_cli("message", "redact", realm, run_json("post", realm, "personal data")["event_id"])
    else:
        run_cli("record", "put", realm, "customer", "personal data")
        run_cli("record", "delete", realm, "customer")
        run_cli("record", "put", realm, "customer", "anonymous")
        run_cli("record", "erase", realm, "customer")
    events = run_json("events", realm)["events"]
    erased_events = [event for event in events if event["body_status"] == "redacted"]
    erased_ids = sorted(str(event["message_id"]) for event in erased_events)
    run_cli("audit", "export", "--realm", realm, "-o", "project.audit")
    exported_lines = run_cli("--json", "audit", "events", "project.audit", "--realm", realm).stdout.splitlines()
    history = run_cli("--json", "events", realm, "--message", erased_events[0]["event_id"], check=False).stdout
    expected = {
        "redactions": erased_ids,
        "export": [event["message_id"] for event in events],
        "history": [erased_events[0]["action"]["type"], "message.redact"],
    }
    return expected, {
        "redactions": sorted(event["message_id"] for event in events if event["action"]["type"] == "message.redact"),
        "export": [json.loads(line).get("message_id") for line in exported_lines],
        "history": history and [event["action"]["type"] for event in json.loads(history)["events"]],
    }


run_comparison_case(run_scenario)
