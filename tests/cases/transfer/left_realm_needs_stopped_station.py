"""Like `left_realm_needs_former_station`, where gamma is only stopped after its report, and stays in the consortium.

gamma has since added the person to another realm, which alpha cannot know. So no list may be complete and no offboarding
may finish until gamma runs again, and both must afterwards. With `--control` gamma keeps running.
"""

from harness import run_case
from harness.scenarios.left_realm import EXPECTED, run_scenario

run_case(lambda: run_scenario(megabyte_count=0, is_withdrawn=False), f"{EXPECTED}, only once gamma runs")
