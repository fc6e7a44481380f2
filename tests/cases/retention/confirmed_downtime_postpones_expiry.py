"""A long downtime must count toward expiry if a partner confirms the time.

Promise: AUTH-12. The retention is 3 days, and the machine is off for 92 hours. Both clocks are always correct:
libfaketime only shortens the wait. The control divides that time into four downtimes of 23 hours.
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
    simulate_reboot,
    stop_servers,
    wait_until,
)

MARKER = "OLDER-THAN-THE-PERIOD"
OFFSET_HOURS = [23, 46, 69, 92] if IS_CONTROL else [92]
TABLE = '[storage]\nmessage_retention = "3d"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE, prepare_node=enable_faketime)
    (partner,) = create_organization("beta", prepare_node=enable_faketime)
    run_json("post", create_realm("project", "alpha", "beta"), MARKER, "-c", "alpha")
    is_erased = lambda: not find_files_with(node.data_directory, MARKER)
    for offset_hours in OFFSET_HOURS:
        wait_until(is_erased, 4, interval_seconds=1)
        stop_servers([node, partner])
        for stopped_node in partner, node:
            set_clock_offset(stopped_node, f"+{offset_hours}h")
            simulate_reboot(stopped_node)
            stopped_node.restart_server()
    return wait_until(is_erased, 20, interval_seconds=1), f"doctor: {get_doctor_line(node, 'retention')}"


run_case(run_scenario, "no file of the station has the message")
