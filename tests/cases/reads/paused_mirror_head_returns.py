"""A node without room for a realm must serve the station's head again after its own restart, and after a recovery.

Promise: READ-1, READ-2. Nothing commits after either. The recovery loses the head that the node has served, and the
node then gets room. The control loses nothing.
"""

from harness import IS_CONTROL, recover_station, restore_backup, run_case, run_cli
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    mirror = PausedMirror()
    numbers = [mirror.wait_for_served_head()]
    mirror.member.restart_server()
    numbers.append(mirror.wait_for_served_head())
    if not IS_CONTROL:
        restore_backup(mirror.station, "alpha.backup")
        recover_station(mirror.station, "alpha")
    mirror.member.restart_server('[storage]\ndisk_budget = "1 GiB"\n')
    numbers.append(mirror.wait_for_served_head())
    run_cli("events", mirror.realm, "-c", "beta")
    return numbers[0] == numbers[1] and (numbers[2] == numbers[0]) == IS_CONTROL, f"the heads are {numbers}"


run_case(run_scenario, "the member serves the station's head each time")
