"""A follower must stay within its disk budget when an erasure needs it for a majority.

Promise: OPS-9. The follower has half the budget that the station's posts need, and its sibling stops before a redaction.
In the control the sibling keeps running.
"""

from harness import IS_CONTROL, run_case, wait_until
from harness.scenarios.full_follower import BUDGET_MIB, FullFollower


def run_scenario():
    station = FullFollower()
    if not IS_CONTROL:
        station.sibling.kill_server()
    has_committed = station.try_redaction()
    measure_mib = lambda: station.full_node.get_disk_usage()["used_bytes"] / (1 << 20)
    exceeds_budget = wait_until(lambda: measure_mib() > BUDGET_MIB, 15)
    return not exceeds_budget, f"the follower uses {measure_mib():.1f} MiB; the redaction {has_committed=}"


run_case(run_scenario, f"the follower uses at most {BUDGET_MIB} MiB")
