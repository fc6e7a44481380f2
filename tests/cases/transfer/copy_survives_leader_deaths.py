"""The leaders of both stations are killed during the copy, and the former station is lost after the commit.

The transfer must commit, and the new station must have every body. `--control` kills no node.
"""

import time

from harness import IS_CONTROL, find_leader, run_comparison_case
from harness.scenarios.slow_transfer import SlowTransfer, Writer


def run_scenario():
    transfer = SlowTransfer(12, former_count=3, next_count=3)
    writer = Writer(transfer.realm, "gamma")
    transfer.start_transfer()
    transfer.wait_for_partial_copy()
    for nodes in [] if IS_CONTROL else [transfer.former_nodes, transfer.next_nodes]:
        find_leader(nodes).kill_server()
        time.sleep(4)
    result = transfer.wait_for_result()
    for node in [] if IS_CONTROL else transfer.former_nodes:
        node.kill_server()
    station = transfer.describe_station()
    writer.stop_posting()
    return ("committed", "next", 0, True), (result, station, transfer.count_absent_bodies(), writer.is_log_correct())


run_comparison_case(run_scenario)
