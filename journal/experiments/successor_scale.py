"""Times `realm continue` of 200 circles and 100,000 records. To run it, copy it to tests/cases/successors."""

import signal
import time

from harness import Organization, create_realm, run_case, run_cli, run_json, wait_for_head
from harness.scenarios.lost_station import commit_operations


def run_scenario():
    alpha, beta, gamma = (Organization(name, 3, worker_threads=None) for name in ("alpha", "beta", "gamma"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("member", "set-role", realm, beta.person_reference, "owner", "-c", "alpha")
    for index in range(200):
        run_cli("circle", "create", f"project/c{index}", "-c", "alpha")
    circles = [f"project/c{index}" for index in range(200)]
    run_cli("invite", beta.person_reference, *circles, "--role", "owner", "-c", "alpha")
    run_cli("invite", gamma.person_reference, *circles, "-c", "alpha")
    # One circle has half of the records, and every tenth record is immutable.
    for start in range(0, 100_000, 500):
        operations = []
        for index in range(start, start + 500):
            target = {"circle": f"c{index % 2 * (index // 2 % 199 + 1)}", "key": f"key/{index}"}
            operations.append({"action": "record.put", **target, "value": f"{index:0200}", "expect": "absent"})
            if index % 10 == 0:
                operations.append({"action": "record.protect", **target, "policy": {"is_immutable": True}})
        commit_operations(realm, operations, "alpha")
    wait_for_head(realm, alpha.nodes[0], *beta.nodes, *gamma.nodes)
    alpha.stop_servers(signal.SIGKILL)
    start_time = time.monotonic()
    result = run_json("realm", "continue", "project", "-c", "beta")
    copy_seconds = time.monotonic() - start_time
    wait_for_head(result["realm"], beta.nodes[0], *gamma.nodes)
    run_cli("realm", "accept", result["realm"], "-c", "gamma")
    run_cli("record", "put", "project/c7", "new", "value", "-c", "gamma")
    total_seconds = time.monotonic() - start_time
    timings = []
    for name in (realm, "project"):
        start_time = time.monotonic()
        records = run_json("record", "list", f"{name}/c0", "-c", "gamma")["records"]
        timings.append(round(time.monotonic() - start_time, 1))
    verified_count = sum(record["origin"]["status"] == "verified" for record in records)
    counts = result["copied_circle_count"], result["copied_record_count"], verified_count
    summary = f"{counts}; command {copy_seconds:.1f} s; member's first write {total_seconds:.1f} s; listings {timings} s"
    return counts == (201, 100_000, 50_000) and total_seconds < 60, summary


run_case(run_scenario, "a member writes to the successor within 60 s")
