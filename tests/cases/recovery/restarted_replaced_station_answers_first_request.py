"""A replaced station that starts again must ask another organization before it answers a client.

Promise: B-3, OPS-6. The control recovers no successor.
"""

from harness.scenarios.replaced_station import run_first_request_case

run_first_request_case(has_archive=False, is_paused=False)
