"""A repeated `realm continue --allow-differences` must copy one state of a circle, not parts of two.

docs/successors.md: the option "copies the present state of circles that have changed since the named commit", and the
first command's error recommends it. The old station returns during the first command, and commits one transaction that
pays an invoice. In the control it commits that transaction before any record is copied.
"""

import threading

from harness import IS_CONTROL, FaultProxy, retry_cli, run_cli, run_comparison_case
from harness.scenarios.lost_station import Project, commit_operations, read_values

INITIAL_VALUES = {"balance": "100", "invoice/7": "40"}
PAYMENT = [
    {"action": "record.put", "key": "balance", "value": "60", "expect": "any"},
    {"action": "record.delete", "key": "invoice/7", "expect": "any"},
    {"action": "record.put", "key": "payment/7", "value": "40"},
]


def run_scenario():
    project = Project()
    puts = [{"action": "record.put", "key": key, "value": value} for key, value in INITIAL_VALUES.items()]
    commit_operations("project", puts, "alpha")
    project.stop_station()
    batch_count, lock = 0, threading.Lock()

    def commit_payment(path, body):
        nonlocal batch_count
        if not path.startswith("/v1/batch"):
            return
        # The lock also delays the client's retries.
        with lock:
            batch_count += 1
            # The first batch is the genesis, and the second has the records.
            if batch_count == (1 if IS_CONTROL else 2):
                project.alpha.start_servers()
                retry_cli("post", project.realm, "the station has returned", "-c", "alpha")
                commit_operations(project.realm, PAYMENT, "alpha")
                project.wait_for_members()

    proxy = FaultProxy(project.beta.nodes[0], commit_payment)
    first_result = run_cli("realm", "continue", "project", "-c", "beta", "--endpoint", proxy.url, check=False)
    assert "`--allow-differences` copies its present state" in first_result.stderr, first_result
    successor = project.continue_realm("--allow-differences")
    return read_values(project.realm, "beta"), read_values(successor, "beta")


run_comparison_case(run_scenario)
