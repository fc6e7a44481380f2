"""After a corrected clock jump, a client that does not ask for station time gets an ended hold in a realm without a commit since.

That client measures a hold from its clock and the realm's last commit, which are both behind station time.
Needs libfaketime. `--control` leaves out the jump.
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
)
from harness.scenarios.local_clock_holds import hold_record


def run_scenario():
    (node,) = create_organization("alpha")
    add_person("other", "alpha", [node])
    realm = create_realm("project", "alpha", "other")
    for key in ("first", "second"):
        run_cli("record", "put", realm, key, "todo", "-c", "alpha")
    node.stop_server()
    node.start_server(env=create_faketime_environment(node))
    node.wait_until_ready()
    set_clock_offset(node, "+0" if IS_CONTROL else "+3m")
    time.sleep(3)
    retry_cli("realm", "create", "busy", "-c", "alpha")
    set_clock_offset(node, "+0")
    time.sleep(3)

    def claim_twice(key):
        is_held = hold_record(realm, key, 60)
        return [
            is_held,
            run_cli("record", "claim", realm, key, "--hold", "60s", "-c", "other", check=False).returncode == 0,
        ]

    # The first pair of claims makes a commit, from which the older client then measures its hold.
    first, second = claim_twice("first"), claim_twice("second")
    return first.count(True) == 1 and second == [
        True,
        False,
    ], f"successes of the older and the newer client: {first}, {second}"


run_case(run_scenario, "exactly one of two claims succeeds during a hold of 60 s")
