"""The new station reports a complete copy and never confirms it.

Each pause must end after 2 s, the transfer must be refused, and the copy must be deleted. The realm is idle by then, so
only the former station's answer shows that the transfer has failed.
"""

import time

from harness import log_progress, run_comparison_case, set_faults, wait_until
from harness.scenarios.slow_transfer import SlowTransfer, Writer

MAX_POST_SECONDS = 5


def run_scenario():
    transfer = SlowTransfer(0)
    set_faults(transfer.next_nodes, transfer="withhold_confirmation")
    writer = Writer(transfer.realm, "gamma")
    transfer.start_transfer()
    wait_until(lambda: "pause for a transfer" in transfer.former_nodes[0].read_log(), 30, "a pause")
    time.sleep(1)
    writer.stop_posting()
    log_progress(f"the longest post took {max(writer.durations):.2f} s")
    failure = transfer.wait_for_result(), transfer.wait_for_deletion(), transfer.describe_station()
    actual = failure, max(writer.durations) < MAX_POST_SECONDS, writer.is_log_correct(), transfer.retry_transfer()
    return (("status 5: invalid_transfer", True, "former"), True, True, ("committed", "next", 0)), actual


run_comparison_case(run_scenario)
