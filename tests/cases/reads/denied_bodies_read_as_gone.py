"""A member reads `gone` for bodies that the station holds.

Beta's node crashes just after its person was invited to a circle. The person is removed while it is down, and invited again later.
All settings are defaults; the link has a delay. `--control` leaves out the crash.
"""

import time

from harness import run_cli, run_comparison_case
from harness.scenarios.denied_bodies import describe_circle, interrupt_body_fetch


def check_second_invitation():
    _, _, bob, _, circle = interrupt_body_fetch()
    run_cli("invite", bob, circle, "-c", "alpha")
    time.sleep(4)
    return describe_circle(circle, "alpha"), describe_circle(circle, "beta")


run_comparison_case(check_second_invitation)
