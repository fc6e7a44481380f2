"""A mirror without room must erase a body that an admin redacts whose appointment it has missed.

Promise: AUTH-10, FED-1. In the control the owner redacts it.
"""

from harness import IS_CONTROL, add_person, find_files_with, get_person_reference, run_case, run_cli, wait_until
from harness.scenarios.paused_mirror import PausedMirror

MARKER = "SECOND-TEXT"


def run_scenario():
    mirror = PausedMirror()
    add_person("carol", "alpha", [mirror.station])
    run_cli("invite", get_person_reference("carol"), mirror.realm, "--role", "admin", "-c", "alpha")
    run_cli("message", "redact", mirror.realm, mirror.marker_ids[MARKER], "-c", "alpha" if IS_CONTROL else "carol")
    mirror.wait_for_served_head()
    is_erased = wait_until(lambda: not find_files_with(mirror.member.data_directory, MARKER), 20, interval_seconds=1)
    return is_erased, f"{is_erased=}"


run_case(run_scenario, "the member's files lack the text")
