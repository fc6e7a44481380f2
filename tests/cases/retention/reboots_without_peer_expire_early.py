"""Reboots with clocks that are further and further ahead must not add to a message's age, also while no peer answers.

Promise: RET-2. The retention is 2 days, and each boot adds 23 hours. The only partner is stopped. In the control it runs.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    find_files_with,
    run_case,
    run_json,
    set_clock_offset,
    simulate_reboot,
    wait_until,
)

MARKER = "ONE-MINUTE-OLD"
TABLE = '[storage]\nmessage_retention = "2d"\ncheckpoint_interval_seconds = 1\n'
MAX_REBOOT_COUNT = 8


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE, prepare_node=enable_faketime)
    (partner,) = create_organization("beta")
    run_json("post", create_realm("project", "alpha"), MARKER, "-c", "alpha")
    if not IS_CONTROL:
        partner.stop_server()
    is_erased = lambda: not find_files_with(node.data_directory, MARKER)
    for reboot_count in range(1, MAX_REBOOT_COUNT + 1):
        if wait_until(is_erased, 8, interval_seconds=1):
            break
        node.stop_server()
        set_clock_offset(node, f"+{reboot_count * 23}h")
        simulate_reboot(node)
        node.restart_server()
    return not wait_until(is_erased, 60, interval_seconds=1), f"erased: {is_erased()}"


run_case(run_scenario, "the message is stored")
