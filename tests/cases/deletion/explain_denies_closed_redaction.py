"""In a closed realm, `explain` denies `message.redact` and advises a successor realm, although the redaction works.

The control leaves the realm open.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    event_id = run_json("post", "project", "secret")["event_id"]
    if not IS_CONTROL:
        run_cli("realm", "close", "project")
    explanation = run_json("explain", "project", "message.redact", check=False)
    run_cli("message", "redact", "project", event_id)
    body_status = run_json("events", "project", "--id", event_id)["event"]["body_status"]
    if body_status != "redacted":
        raise RuntimeError(f"body_status is {body_status} after the redaction")
    return explanation["allowed"], f"allowed={explanation['allowed']}, remedy={explanation['remedy']!r}"


run_case(run_scenario, "`explain` allows the redaction that then succeeds")
