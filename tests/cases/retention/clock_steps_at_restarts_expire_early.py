"""Two starts with clocks that are further and further ahead must not add to a message's age.

Promise: RET-2. The retention is 20 minutes, and each start adds an hour. The control restarts with a correct clock.
"""

from harness.scenarios.clock_steps import run_clock_step_case

run_clock_step_case(restarts_node=True)
