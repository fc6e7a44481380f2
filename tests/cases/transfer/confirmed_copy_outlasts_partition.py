"""The former station commits the transfer unnoticed and is then lost, after one other member has received that commit.

The new station is cut off after its confirmation for longer than it keeps an unconfirmed copy. It must keep this one,
because no other holds the private circle's bodies.
"""

import time

from harness import log_progress, run_comparison_case, set_faults, wait_until
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(0)
    (former,), (target,) = transfer.former_nodes, transfer.next_nodes
    # The confirmation and the transfer each reach their receiver 0.3 s late.
    set_faults([former], link={"rules": [{"delay_ms": 300}]})
    set_faults([target])
    transfer.start_transfer()
    wait_until(lambda: "pause for a transfer" in former.read_log(), 60, "the commit of the transfer", 0.01)
    set_faults([target], link={"rules": [{"block_inbound": True, "block_outbound": True}]})
    wait_until(lambda: transfer.get_station() != transfer.former_station, 30, "gamma applies the transfer")
    former.kill_server()
    is_unnoticed = "has taken over" not in target.read_log()
    log_progress(f"the new station has missed the transfer: {is_unnoticed}")
    time.sleep(25)
    has_copy = transfer.has_copy(target)
    set_faults([target])
    return (True, "next", 0), (has_copy, transfer.describe_station(), transfer.count_absent_bodies())


run_comparison_case(run_scenario)
