"""A mirror without room must erase a body that is redacted after a close that it has missed.

Promise: AUTH-10, FED-1. The control does not close the realm.
"""

from harness import IS_CONTROL, run_case, run_cli
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    mirror = PausedMirror()
    if not IS_CONTROL:
        run_cli("realm", "close", mirror.realm, "-c", "alpha")
    is_erased = mirror.redact_marker("SECOND-TEXT")
    return is_erased, f"{is_erased=}"


run_case(run_scenario, "the member's files lack the text")
