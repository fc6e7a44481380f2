"""The realm does not fit in the new station's budget, which has no archive.

The transfer must be refused, the realm must take posts throughout, and the copy must be deleted. It must succeed with a larger budget.
"""

from harness import run_comparison_case, set_faults
from harness.scenarios.slow_transfer import SlowTransfer, Writer


def run_scenario():
    transfer = SlowTransfer(40, next_tables='[storage]\ndisk_budget = "32 MiB"\n')
    set_faults(transfer.next_nodes)
    writer = Writer(transfer.realm, "gamma")
    transfer.start_transfer()
    failure = transfer.wait_for_result(), transfer.describe_station(), transfer.wait_for_deletion()
    transfer.next_nodes[0].restart_server('[storage]\ndisk_budget = "256 MiB"\n')
    retry = transfer.retry_transfer()
    writer.stop_posting()
    expected = ("status 5: limit_exceeded", "former", True), ("committed", "next", 0), True
    return expected, (failure, retry, writer.is_log_correct())


run_comparison_case(run_scenario)
