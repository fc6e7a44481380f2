"""Beta has a complete copy from a cancelled transfer when the realm moves to gamma, and from there at once to beta.

A private post is redacted and another is added meanwhile. Beta must have the new body, and erase the redacted one.
"""

from harness import (
    count_body_statuses,
    find_files_with,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_json,
    set_faults,
    transfer_realm,
    wait_until,
)
from harness.scenarios.slow_transfer import SlowTransfer

MARKER = "REDACTED-MARKER"


def run_scenario():
    transfer = SlowTransfer(0)
    (node,), realm = transfer.next_nodes, transfer.realm
    event_id = run_json("post", "project/private", MARKER, "-c", "alpha")["event_id"]
    set_faults([node], transfer="withhold_confirmation")
    transfer.start_transfer()
    wait_until(lambda: "has copied a realm" in node.read_log(), 30, "the copy")
    transfer.command.kill()
    retry_cli("station", "accept-transfer", realm, "--output", "gamma-acceptance.json", "--config", "gamma0")
    run_cli("realm", "transfer", "gamma-acceptance.json", "-c", "alpha")
    run_cli("message", "redact", "project/private", event_id, "-c", "alpha")
    run_cli("post", "project/private", "posted at gamma", "-c", "alpha")
    set_faults([node])
    transfer_realm(realm, node, "alpha")
    station = transfer.describe_station()
    is_erased = wait_until(lambda: not find_files_with(node.data_directory / "governed", MARKER), 60)
    actual = station, transfer.count_absent_bodies(), is_erased, count_body_statuses("project/private", "alpha")
    return ("next", 1, True, {"available": 2, "redacted": 1}), actual


run_comparison_case(run_scenario)
