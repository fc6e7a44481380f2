"""The new station deletes the complete copy of a cancelled transfer, and the realm gets no further commit.

Its members must list and read the realm throughout, and a second attempt at the same head must succeed.
"""

from harness import count_body_statuses, run_comparison_case, run_json, set_faults, wait_until
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(0)
    (node,) = transfer.next_nodes

    def read_answers():
        return run_json("realm", "list", "-c", "beta"), count_body_statuses(transfer.realm, "beta")

    initial_answers = read_answers()
    set_faults([node], transfer="withhold_confirmation")
    transfer.start_transfer()
    wait_until(lambda: "has copied a realm" in node.read_log(), 30, "the copy")
    answers_with_copy = read_answers()
    transfer.command.kill()
    actual = answers_with_copy, transfer.wait_for_deletion(), read_answers(), transfer.retry_transfer()
    return (initial_answers, True, initial_answers, ("committed", "next", 0)), actual


run_comparison_case(run_scenario)
