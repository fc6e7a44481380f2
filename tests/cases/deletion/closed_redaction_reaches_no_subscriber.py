"""A consumer that follows a realm must learn of each redaction, also of one after the realm's close.

`--control` redacts before the close.
"""

from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)


def run_scenario():
    create_organization("alpha")
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, "to be erased", "-c", "alpha")["event_id"]
    log_path = Path("tail.log")
    start_process([BINARY, "tail", realm, "--after", "0.0", "--json", "-c", "alpha"], log_path)
    wait_until(lambda: "to be erased" in log_path.read_text(), 20, "the subscriber has the post")
    if not IS_CONTROL:
        run_cli("realm", "close", realm, "-c", "alpha")
    run_cli("message", "redact", realm, event_id, "-c", "alpha")
    assert read_body_status(realm, event_id, "alpha") == "redacted"
    has_redaction = wait_until(lambda: "message.redact" in log_path.read_text(), 10)
    return has_redaction, f"the subscriber's last line: {log_path.read_text().splitlines()[-1][:200]}"


run_case(run_scenario, "the subscriber receives the redaction")
