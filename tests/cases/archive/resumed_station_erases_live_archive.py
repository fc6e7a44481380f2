"""A station that was only frozen during its replacement must halt, and change nothing in its successor's archive.

Promise: B-2, B-3, REC-10. The successor has archived no commit of its own. A client redacts a post at the former
station. The control recovers no successor.
"""

from harness.scenarios.replaced_station import run_replaced_station_case

run_replaced_station_case(node_count=1, is_paused=True)
