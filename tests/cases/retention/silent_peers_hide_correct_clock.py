"""Reboots with clocks that are ahead must not add to a message's age while a peer with a correct clock answers.

Promise: RET-2. The retention is 2 days, and each boot adds 23 hours. Six of seven other organizations are frozen. The
one that runs has the highest id, and in the control the lowest.
"""

import signal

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
REBOOT_COUNT = 4


def run_scenario():
    peers = [create_organization(f"peer-{name}")[0] for name in "abcdefg"]
    (node,) = create_organization("alpha", tables=TABLE, prepare_node=enable_faketime)
    run_json("post", create_realm("project", "alpha"), MARKER, "-c", "alpha")
    peers.sort(key=lambda peer: peer.get_operator_json("/status")["organization"], reverse=IS_CONTROL)
    for peer in peers[:-1]:
        peer.process.send_signal(signal.SIGSTOP)
    is_erased = lambda: not find_files_with(node.data_directory, MARKER)
    for reboot_count in range(1, REBOOT_COUNT + 1):
        wait_until(is_erased, 6, interval_seconds=1)
        node.stop_server()
        set_clock_offset(node, f"+{reboot_count * 23}h")
        simulate_reboot(node)
        node.restart_server()
    return not wait_until(is_erased, 30, interval_seconds=1), f"erased: {is_erased()}"


run_case(run_scenario, "the message is stored")
