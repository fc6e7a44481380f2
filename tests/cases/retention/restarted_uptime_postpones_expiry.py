"""Downtime must count toward expiry if the uptime restarts under one boot id, as in a virtual machine's restored memory.

Promise: AUTH-12. The retention is 2 days, and the clock is always correct: libfaketime only shortens six downtimes of
23 hours. A time namespace lowers the uptime at each start. In the control the uptime includes the downtimes.
"""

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
    wait_until,
)

MARKER = "OLDER-THAN-TWO-PERIODS"
TABLE = '[storage]\nmessage_retention = "2d"\ncheckpoint_interval_seconds = 1\n'
DOWNTIME_COUNT, DOWNTIME_HOURS = 6, 23


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE, prepare_node=enable_faketime)
    run_json("post", create_realm("project", "alpha"), MARKER, "-c", "alpha")
    is_erased = lambda: not find_files_with(node.data_directory, MARKER)
    for index in range(1, DOWNTIME_COUNT + 1):
        wait_until(is_erased, 4, interval_seconds=1)
        node.stop_server()
        set_clock_offset(node, f"+{index * DOWNTIME_HOURS}h")
        uptime_offset = index * DOWNTIME_HOURS * 3600 if IS_CONTROL else (DOWNTIME_COUNT - index) * 3600
        node.start_server(prefix=["unshare", "--time", "--boottime", str(uptime_offset)])
        node.wait_until_ready()
    return wait_until(is_erased, 20, interval_seconds=1), f"doctor: {get_doctor_line(node, 'retention')}"


run_case(run_scenario, f"no file has the message after {DOWNTIME_COUNT * DOWNTIME_HOURS} hours")
