"""Messages must expire again once a clock that was ahead at a start has been corrected.

Promise: AUTH-12, RET-1. The only node boots once with its clock a year ahead, takes no event, and reboots with the
correct time. A later post must expire after one period. The control reboots twice with the correct time.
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
    simulate_reboot,
    wait_until,
)

PERIOD_SECONDS = 5


def run_scenario():
    table = f'[storage]\nmessage_retention = "{PERIOD_SECONDS}s"\n'
    (node,) = create_organization("alpha", tables=table, prepare_node=enable_faketime)
    realm = create_realm("project", "alpha")
    for offset in "+0" if IS_CONTROL else "+365d", "+0":
        node.stop_server()
        set_clock_offset(node, offset)
        simulate_reboot(node)
        node.start_server()
        node.wait_until_listening()
        time.sleep(5)
    event_id = run_json("post", realm, "after the correction", "-c", "alpha")["event_id"]
    is_gone = lambda: read_body_status(realm, event_id, "alpha") == "gone"
    has_expired = wait_until(is_gone, 6 * PERIOD_SECONDS, interval_seconds=1)
    return bool(has_expired), f"expired: {bool(has_expired)}; doctor: {get_doctor_line(node, 'retention')}"


run_case(run_scenario, f"the post expires within {6 * PERIOD_SECONDS} s")
