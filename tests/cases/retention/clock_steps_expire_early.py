"""Forward steps of a running station's clocks must not add to a message's age.

Promise: RET-2. The retention is 20 minutes, and the clocks step forward twice by an hour. The control has no steps.
"""

from harness.scenarios.clock_steps import run_clock_step_case

run_clock_step_case(restarts_node=False)
