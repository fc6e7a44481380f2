"""Like `left_realm_needs_former_station`, with a log of several pages before the removal.

alpha receives the first pages, in which it has a member, and never their end. With `--control` gamma keeps running.
"""

from harness import run_case
from harness.scenarios.left_realm import EXPECTED, run_scenario

run_case(lambda: run_scenario(megabyte_count=4), EXPECTED)
