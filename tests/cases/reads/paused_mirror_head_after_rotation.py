"""A node without room for a realm must not answer with an older head when the realm's station rotates its key.

Promise: READ-1, AUTH-13. The node reads the missed commits again, and must then serve the head. An error is correct
meanwhile. The control rotates no key.
"""

from harness import IS_CONTROL, certify_key, run_comparison_case, wait_until
from harness.scenarios.paused_mirror import TIMEOUT_SECONDS, PausedMirror


def run_scenario():
    mirror = PausedMirror()
    served_number, numbers = mirror.wait_for_served_head(), set()
    if not IS_CONTROL:
        mirror.station.run_command("station", "install-key", certify_key(mirror.station, "alpha"))
    mirror.post_message("after the rotation", "alpha")

    def has_next_head():
        numbers.add(mirror.read_head_number("beta"))
        return served_number + 1 in numbers

    wait_until(has_next_head, TIMEOUT_SECONDS, "the next head", 0.01)
    return [], [number for number in numbers - {None} if number < served_number]


run_comparison_case(run_scenario)
