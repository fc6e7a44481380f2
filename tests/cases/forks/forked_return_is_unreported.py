"""A skipped member whose lost commits hold a transfer and the realm's return does not diverge.

recovery.md, Late reports. The recovered log ends within beta's lost tenure. `--control` leaves out the transfers.
"""

from harness import run_case, wait_for_realm_finding
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    _, member = create_forked_transfer(transfer_count=2, post_count=6)
    return wait_for_realm_finding(member, "has diverged from its station at commit")


run_case(run_scenario, "beta stops the realm as diverged")
