"""A page's `head.timestamp` is the commit time of an event in a circle that the caller may not read.

api.md says that no field of a page depends on the time of such an event. With --control no hidden event follows the visible ones.
"""

import time

from harness import (
    IS_CONTROL,
    PROJECT_DIRECTORY,
    create_organization,
    invite_person,
    read_body_status,
    run_case,
    run_cli,
    run_json,
)

CLAIM = "no field depends on the circle, author, action, time or size"


def run_scenario():
    (node,) = create_organization("alpha")
    run_cli("grant", "issue", "reader", "--credential", "alpha-admin.json", "-o", "reader.json", "--endpoint", node.url)
    run_cli("context", "add", "reader", "--credential", "reader.json", "--endpoint", node.url)
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    run_cli("circle", "create", "project/hidden", "-c", "alpha")
    invite_person("reader", "project", "alpha")
    time.sleep(1)
    event_id = run_json("post", "project/hidden", "text", "-c", "alpha")["event_id"]
    time.sleep(1)
    if IS_CONTROL:
        run_cli("post", "project", "visible", "-c", "alpha")
    hidden_time = run_json("events", realm, "--id", event_id, "-c", "alpha")["event"]["timestamp"]
    head_time = run_json("events", realm, "-c", "reader")["head"].get("timestamp")
    is_promised = CLAIM in (PROJECT_DIRECTORY / "docs/api.md").read_text()
    return head_time != hidden_time or not is_promised, (
        f"the hidden event ({read_body_status(realm, event_id, 'reader')} for this reader) has time {hidden_time}, and head.timestamp is {head_time}"
    )


run_case(run_scenario, "no field of the page has the hidden event's time, or api.md no longer promises that")
