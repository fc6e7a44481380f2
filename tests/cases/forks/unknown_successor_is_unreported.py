"""Nobody reports a fork if the lost commits transferred the realm to an organization that the recovery could not ask.

recovery.md, Late reports: "the conflict is reported when it next connects". `--control` leaves out the transfer.
"""

from harness import IS_CONTROL, run_case, wait_for_realm_finding
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    _, member = create_forked_transfer(transfer_count=1, is_member_unknown=True)
    return wait_for_realm_finding(member, "has diverged" if IS_CONTROL else "has forked")


run_case(run_scenario, "beta's `doctor` reports the fork")
