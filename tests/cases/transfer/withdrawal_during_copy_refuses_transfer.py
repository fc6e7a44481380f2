"""The consortium withdraws the new station during the copy.

The transfer must be refused, the realm must take posts, and the withdrawn station must delete its copy.
"""

from harness import run_cli, run_comparison_case
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(12)
    transfer.start_transfer()
    transfer.wait_for_partial_copy()
    run_cli("consortium", "withdraw", "beta")
    transfer.former_nodes[0].run_command("consortium", "update", "consortium.json")
    actual = transfer.wait_for_result(), transfer.describe_station(), transfer.wait_for_deletion()
    return ("status 5: invalid_transfer", "former", True), actual


run_comparison_case(run_scenario)
