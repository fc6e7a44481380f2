"""A skipped member that has taken a realm over never learns that the recovered station has forked it.

recovery.md, Late reports. `--control` leaves out the transfer.
"""

from harness import IS_CONTROL, run_case, wait_for_realm_finding
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    _, member = create_forked_transfer(transfer_count=1)
    return wait_for_realm_finding(member, "has diverged" if IS_CONTROL else "has forked")


run_case(run_scenario, "beta's `doctor` reports the fork")
