"""Restarts of a full member must not give a station whose archive is behind the room of another station's realm.

Promise: B-8, OPS-11. The member restarts three times during the outage of that station's store. The control has no outage.
"""

from harness import IS_CONTROL
from harness.scenarios.paused_station import run_paused_station_case

run_paused_station_case(has_outage=not IS_CONTROL, restart_count=3)
