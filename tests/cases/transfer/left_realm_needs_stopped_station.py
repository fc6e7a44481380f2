"""Like `left_realm_needs_former_station`, where gamma is only stopped after its report, and stays in the consortium.

alpha cannot exclude that gamma governs further realms of its people. With `--control` gamma keeps running.
"""

from harness import run_case
from harness.scenarios.left_realm import EXPECTED, run_scenario

run_case(lambda: run_scenario(megabyte_count=0, is_withdrawn=False), EXPECTED)
