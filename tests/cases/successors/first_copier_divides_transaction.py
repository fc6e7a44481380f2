"""A copier who sees a transaction after the named commit copies all of its circles or none.

Promise: TXN-1. The old station returns after the successor's creation, and commits a transaction in two circles.
Trigger: the copier is no member of the second one, which another member could copy at another commit. In the control
they are its owner.
"""

import threading

from harness import IS_CONTROL, FaultProxy, retry_cli, run_cli, run_comparison_case, run_json
from harness.scenarios.lost_station import Project, commit_operations, read_error_code


def run_scenario():
    project = Project()
    run_cli("circle", "create", "project/bids", "-c", "alpha")
    if IS_CONTROL:
        run_cli("invite", project.beta.person_reference, "project/bids", "--role", "owner", "-c", "alpha")
    bids = run_json("circle", "list", "project", "-c", "alpha")["circles"][-1]["id"]
    project.stop_station()
    transactions, lock = [], threading.Lock()

    def commit_before_genesis(path, _):
        with lock:
            if path.startswith("/v1/batch") and not transactions:
                project.alpha.start_servers()
                retry_cli("post", project.realm, "the station has returned", "-c", "alpha")
                put = {"action": "record.put", "key": "key", "value": "after"}
                transactions.append(commit_operations(project.realm, [put, put | {"circle": bids}], "alpha"))
                project.wait_for_members()

    proxy = FaultProxy(project.beta.nodes[0], commit_before_genesis)
    code = read_error_code("realm", "continue", "project", "--allow-differences", "-c", "beta", "--endpoint", proxy.url)
    return None if IS_CONTROL else "version_conflict", code


run_comparison_case(run_scenario)
