"""A transaction with an idempotency key takes effect once, also if it is retried by a name that has passed to a successor.

The transaction creates two jobs, which are then consumed. In the control the retry has a new key.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, run_cli, run_comparison_case
from harness.scenarios.lost_station import Project, read_error_code, read_values

OPERATIONS = [{"action": "record.put", "key": key, "value": "pay 100", "expect": "any"} for key in ("job/1", "job/2")]


def submit_transaction(key):
    return read_error_code("transaction", "project", "--file", "jobs.json", "--idempotency-key", key, "-c", "beta")


def run_scenario():
    project = Project()
    Path("jobs.json").write_text(json.dumps(OPERATIONS))
    assert submit_transaction("order-1") is None
    for operation in OPERATIONS:
        run_cli("record", "delete", "project", operation["key"], "--expect", "any", "-c", "beta")
    project.stop_station()
    project.continue_realm()

    error_code = submit_transaction("order-2" if IS_CONTROL else "order-1")
    expected = (None, ["job/1", "job/2"]) if IS_CONTROL else ("idempotency_conflict", [])
    return expected, (error_code, sorted(read_values("project", "beta")))


run_comparison_case(run_scenario)
