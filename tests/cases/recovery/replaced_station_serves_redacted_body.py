"""A station that knows of its replacement must not serve a message that its successor has redacted.

Promise: AUTH-10, OPS-6. It has no archive, and was frozen during the recovery. An error is also correct. The control
recovers no successor, and redacts at the resumed station.
"""

import signal

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    get_doctor_line,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)
from harness.scenarios.replaced_station import recover_successor


def run_scenario():
    (node,), _ = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    event_id = run_json("post", realm, "posted by mistake", "-c", "alpha")["event_id"]
    node.run_command("station", "backup", "alpha.backup")
    node.process.send_signal(signal.SIGSTOP)
    station = node if IS_CONTROL else recover_successor([node])
    node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: IS_CONTROL or "retired" in (get_doctor_line(node, "station") or ""), 90, "the retirement", 1)
    run_cli("message", "redact", realm, event_id, "-c", "alpha", "--endpoint", station.url)
    read_status = lambda: read_body_status(realm, event_id, "alpha", node)
    return bool(
        wait_until(lambda: read_status() != "available", 10, interval_seconds=1)
    ), f"the body is {read_status()}"


run_case(run_scenario, "the resumed station does not serve the body")
