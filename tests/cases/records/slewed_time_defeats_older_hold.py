"""After a corrected clock jump, a client that does not ask for station time gets a hold that has already ended, and two claims succeed.

That client measures a hold from the realm's last commit, and station time now advances in an idle realm while it is ahead
of the clocks. Needs libfaketime. `--control` leaves out the jump.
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
)
from harness.scenarios.local_clock_holds import hold_record


def run_scenario():
    (node,) = create_organization("alpha")
    add_person("other", "alpha", [node])
    realm = create_realm("project", "alpha", "other")
    run_cli("record", "put", realm, "task", "todo", "-c", "alpha")
    node.stop_server()
    node.start_server(env=create_faketime_environment(node))
    node.wait_until_ready()
    set_clock_offset(node, "+0" if IS_CONTROL else "+3m")
    time.sleep(3)
    retry_cli("post", realm, "during the jump", "-c", "alpha")
    set_clock_offset(node, "+0")
    time.sleep(20)
    assert hold_record(realm, "task", 5)
    start_time = time.monotonic()
    second = run_cli("record", "claim", realm, "task", "-c", "other", check=False)
    elapsed_seconds = time.monotonic() - start_time
    assert elapsed_seconds < 3, elapsed_seconds
    return second.returncode != 0, f"{elapsed_seconds:.1f} s later: {summarize_result(second)}"


run_case(run_scenario, "the second claim fails during the hold of 5 s")
