"""`forward` does not retry with the text of a message that has been redacted meanwhile, and skips no event.

Promise: webhooks.md, Redactions. Trigger: while the receiver refuses the message, the reader is removed from its circle.
In the control the reader stays.
"""

import json
import threading

from harness import (
    IS_CONTROL,
    Organization,
    build_cli_command,
    create_realm,
    post_lines,
    run_cli,
    run_comparison_case,
    run_json,
    start_process,
    wait_until,
)
from harness.scenarios.reports_support import start_http_server, write_webhook_secret


def run_scenario():
    Organization("alpha").add_person("guest")
    realm = create_realm("project", "alpha", "guest")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    event_id = run_json("post", "project/team", "password", "-c", "alpha")["event_id"]
    post_lines("project/team", "alpha", ["kept"])
    texts, has_refused, may_answer = [], threading.Event(), threading.Event()

    def handle_request(_, body):
        batch = [(event.get("content") or {}).get("text") for event in json.loads(body)["events"]]
        if "password" in batch and not may_answer.is_set():
            has_refused.set()
            may_answer.wait()
            return 503, {}, {}
        texts.extend(batch)
        return 200, {}, {}

    write_webhook_secret("secret")
    options = ["--url", start_http_server(handle_request), "--cursor-file", "cursors.json", "--secret-file", "secret"]
    start_process(build_cli_command("forward", *options, "--from-start", "-c", "guest"), "forward.log")
    wait_until(has_refused.is_set, 60, "the receiver has the message")
    if not IS_CONTROL:
        run_cli("member", "remove", "project/team", "guest", "-c", "alpha")
    run_cli("message", "redact", realm, event_id, "-c", "alpha")
    may_answer.set()
    post_lines("project", "alpha", ["last"])
    wait_until(lambda: "last" in texts, 60, "the delivery of the last post")
    if not IS_CONTROL:
        run_cli("member", "add", "project/team", "guest", "-c", "alpha")
    post_lines("project/team", "alpha", ["returned"])
    wait_until(lambda: "returned" in texts, 60, "the delivery of the circle's last post")
    return ["hello from guest", "kept", "last", "returned"], sorted(filter(None, set(texts) - {"project", "team"}))


run_comparison_case(run_scenario)
