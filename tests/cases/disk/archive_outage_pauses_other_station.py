"""A member that keeps one station's unarchived commits must go on following another station's realm.

Promise: B-8, OPS-11. The first realm exceeds the member's budget. In the control its station's store stays mounted.
"""

from harness import IS_CONTROL
from harness.scenarios.paused_station import run_paused_station_case

run_paused_station_case(has_outage=not IS_CONTROL, restart_count=0)
