"""A restored organization cannot confirm a realm that it had left once the station that ordered its removal is gone.

gamma removes alpha's person and transfers the realm to beta. alpha is restored, and gamma is withdrawn after its report.
Although the recovery ends, alpha's realm lists stay incomplete, and no offboarding finishes.
With `--control` gamma keeps running.
"""

from harness import run_case
from harness.scenarios.left_realm import EXPECTED, run_scenario

run_case(lambda: run_scenario(megabyte_count=0), EXPECTED)
