"""The new station is cut off during the copy.

The transfer must be refused, the realm must take posts throughout, and the copy must be deleted during the partition.
"""

from harness import run_comparison_case, set_faults
from harness.scenarios.slow_transfer import SlowTransfer, Writer


def run_scenario():
    transfer = SlowTransfer(12)
    writer = Writer(transfer.realm, "gamma")
    transfer.start_transfer()
    transfer.wait_for_partial_copy()
    set_faults(transfer.next_nodes, link={"rules": [{"block_inbound": True, "block_outbound": True}]})
    failure = transfer.wait_for_result(), transfer.describe_station(), transfer.wait_for_deletion()
    retry = transfer.retry_transfer()
    writer.stop_posting()
    expected = ("status 5: invalid_transfer", "former", True), ("committed", "next", 0), True
    return expected, (failure, retry, writer.is_log_correct())


run_comparison_case(run_scenario)
