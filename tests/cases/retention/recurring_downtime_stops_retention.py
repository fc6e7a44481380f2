"""A message must expire at a station that is stopped for more than a day once in every period, such as on weekends.

Promise: AUTH-12, RET-1. The retention is 3 days, and the clock is always correct: libfaketime only shortens the waits.
The machine is off eight times for 25 hours, so each start has a new boot id. In the control it is off for 23 hours.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    find_files_with,
    get_doctor_line,
    run_case,
    run_json,
    set_clock_offset,
    simulate_reboot,
    wait_until,
)

MARKER = "OLDER-THAN-TWO-PERIODS"
TABLE = '[storage]\nmessage_retention = "3d"\ncheckpoint_interval_seconds = 1\n'
DOWNTIME_HOURS = 23 if IS_CONTROL else 25


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE, prepare_node=enable_faketime)
    run_json("post", create_realm("project", "alpha"), MARKER, "-c", "alpha")
    for downtime_count in range(1, 9):
        time.sleep(3)
        node.stop_server()
        set_clock_offset(node, f"+{downtime_count * DOWNTIME_HOURS}h")
        simulate_reboot(node)
        node.restart_server()
    is_erased = wait_until(lambda: not find_files_with(node.data_directory, MARKER), 20, interval_seconds=1)
    return bool(is_erased), f"erased: {bool(is_erased)}; doctor: {get_doctor_line(node, 'retention')}"


run_case(run_scenario, f"no file has the message after {8 * DOWNTIME_HOURS} hours")
