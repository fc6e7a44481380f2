"""A mirror without room must follow redactions, and let its clients write, after it has missed the realm's transfer.

Promise: AUTH-8, AUTH-10, OPS-9. The control transfers nothing.
"""

from harness import IS_CONTROL, create_organization, run_comparison_case, transfer_realm
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    (next_station,) = create_organization("gamma")
    mirror = PausedMirror("gamma")
    if not IS_CONTROL:
        transfer_realm(mirror.realm, next_station, "alpha")
    return mirror.compare_redactions()


run_comparison_case(run_scenario)
