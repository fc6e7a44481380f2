"""A mirror without room must follow redactions, and let its clients write, after a recovery has lost what it has read.

Promise: AUTH-8, AUTH-10, B-7. The mirror has stored none of the lost commits, so it cannot return them. The control
loses nothing.
"""

from harness import IS_CONTROL, recover_station, restore_backup, run_comparison_case
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    mirror = PausedMirror()
    if not IS_CONTROL:
        restore_backup(mirror.station, "alpha.backup")
        recover_station(mirror.station, "alpha")
    return mirror.compare_redactions()


run_comparison_case(run_scenario)
