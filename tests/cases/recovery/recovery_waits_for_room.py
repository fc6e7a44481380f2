"""A recovery never ends if the realm's record values fill about 40% of the station's disk budget.

The copy from the governed ledger into the mirror stops at 80% of the budget, and a mirror drops no current value.
With --control the station's budget is twice as large.
"""

from harness import run_case
from harness.scenarios.record_recovery import EXPECTED, recover_records

run_case(lambda: recover_records(record_count=54), EXPECTED)
