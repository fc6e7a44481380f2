"""A recovery whose copy of a realm does not fit in the budget waits until the commits are `min_local_history` old.

The record values fill over half of the budget, and the mirror drops no younger commit of its copy.
With `--control` that age is 2 s instead of an hour.
"""

from harness import IS_CONTROL, run_case
from harness.scenarios.record_recovery import EXPECTED, recover_records

STATION_TABLE = f'[storage]\ndisk_budget = "128 MiB"\nmin_local_history = "{"2s" if IS_CONTROL else "1h"}"\n'

run_case(lambda: recover_records(record_count=70, station_table=STATION_TABLE), EXPECTED)
