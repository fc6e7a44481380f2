"""The former station is killed during the copy, and returns only after the new one has deleted that copy.

The realm must stay with the former station, and a second attempt must succeed.
"""

from harness import run_comparison_case
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(12)
    transfer.start_transfer("--retry-timeout", "3s")
    transfer.wait_for_partial_copy()
    (former,) = transfer.former_nodes
    former.kill_server()
    has_failed, is_deleted = transfer.wait_for_result() != "committed", transfer.wait_for_deletion()
    former.start_server()
    actual = has_failed, is_deleted, transfer.describe_station(), transfer.retry_transfer()
    return (True, True, "former", ("committed", "next", 0)), actual


run_comparison_case(run_scenario)
