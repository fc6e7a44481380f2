"""After a majority's clocks were ahead for 6 s, no hold ends until real time catches up, so a dead worker's task is stuck.

docs/replication.md says only that holds which end before station time have expired. A new hold is counted from station time,
which stands still. The clocks jump by 8 hours, as after a wrong time zone. Needs libfaketime. `--control` leaves out the jump.
"""

import time

from harness import (
    IS_CONTROL,
    add_person,
    create_faketime_environment,
    create_organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    set_clock_offset,
    summarize_result,
    wait_until,
)


def run_scenario():
    nodes = create_organization("alpha", 3)
    add_person("other", "alpha", nodes)
    realm = create_realm("project", "alpha", "other")
    run_cli("record", "put", realm, "task", "todo", "--expect", "absent")
    for node in nodes:
        node.stop_server()
        node.start_server(env=create_faketime_environment(node))
        node.wait_until_ready()
    for node in nodes:
        set_clock_offset(node, "+0" if IS_CONTROL else "+8h")
    time.sleep(4)
    run_cli("grant", "issue", "agent", "-o", "agent.json", "--retry-timeout", "3s", check=False)
    time.sleep(2)
    for node in nodes:
        set_clock_offset(node, "+0")
    time.sleep(4)

    retry_cli("post", realm, "after the correction")
    run_cli("record", "claim", realm, "task", "--hold", "2s")
    claim_task = lambda: run_cli("record", "claim", realm, "task", "-c", "other", check=False)
    has_passed = wait_until(
        lambda: run_cli("post", realm, "traffic") and claim_task().returncode == 0, 30, interval_seconds=2
    )
    return (
        has_passed,
        "the second claim succeeded" if has_passed else f"30 s later, a claim: {summarize_result(claim_task())}",
    )


run_case(run_scenario, "with correct clocks, another worker can claim the task after a hold of 2 s")
