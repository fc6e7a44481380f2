"""A recovery must not bring back a message whose redaction a mirror without room has carried out.

Promise: AUTH-10, OPS-6. In the control the mirror gets room, and stores the redaction, before the station is lost.
"""

from harness import IS_CONTROL, read_body_status, recover_station, restore_backup, run_comparison_case, wait_for_head
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    mirror = PausedMirror()
    if IS_CONTROL:
        mirror.member.restart_server("")
        wait_for_head(mirror.realm, mirror.station, mirror.member)
    restore_backup(mirror.station, "alpha.backup")
    recover_station(mirror.station, "alpha")
    return "redacted", read_body_status(mirror.realm, mirror.marker_ids["FIRST-TEXT"], "alpha")


run_comparison_case(run_scenario)
