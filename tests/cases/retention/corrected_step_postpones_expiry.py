"""A forward step of the clocks that is corrected after seconds must not postpone expiry by its length.

Promise: AUTH-12. The retention is 20 seconds, and the clocks are 20 minutes ahead for 4 seconds. The control has no step.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    get_doctor_line,
    read_body_status,
    run_case,
    run_json,
    set_clock_offset,
    wait_until,
)


def run_scenario():
    (node,) = create_organization(
        "alpha", tables='[storage]\nmessage_retention = "20s"\n', prepare_node=enable_faketime
    )
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, "an expiring message", "-c", "alpha")["event_id"]
    set_clock_offset(node, "+0" if IS_CONTROL else "+20m")
    time.sleep(4)
    # Station time keeps the step from this commit on.
    run_json("post", realm, "during the step", "-c", "alpha", env=node.process_options["env"])
    set_clock_offset(node, "+0")
    is_gone = wait_until(lambda: read_body_status(realm, event_id, "alpha") == "gone", 45, interval_seconds=1)
    return bool(is_gone), f"doctor: {get_doctor_line(node, 'retention')}"


run_case(run_scenario, "the message expires")
