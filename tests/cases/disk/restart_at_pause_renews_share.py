"""A full member that is restarted just after it has paused a station must not give that station another share.

Promise: B-8, OPS-11. That station's store is unmounted. The control restarts the member after the last post.
"""

from harness import IS_CONTROL
from harness.scenarios.paused_station import run_paused_station_case

run_paused_station_case(has_outage=True, restart_count=int(IS_CONTROL), restarts_at_pause=not IS_CONTROL)
