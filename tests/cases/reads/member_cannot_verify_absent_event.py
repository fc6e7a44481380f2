"""A member that has dropped a realm's history must answer `not_found` for an event that does not exist.

The control asks the station's own node.
"""

from harness import IS_CONTROL, read_body_status, run_comparison_case, wait_until
from harness.scenarios.dropped_lookups import Member


def run_scenario():
    member = Member(40, 500_000)
    read_code = lambda: read_body_status(member.realm, "ab" * 32, "alpha" if IS_CONTROL else "beta")
    # The member answers `not_found` until it has dropped the history.
    wait_until(lambda: read_code() != "not_found", 0 if IS_CONTROL else 60, interval_seconds=1)
    return "not_found", read_code()


run_comparison_case(run_scenario)
