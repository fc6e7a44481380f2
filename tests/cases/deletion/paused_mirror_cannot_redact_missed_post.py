"""An admin whose node has no room for a realm must be able to redact a post that the node has missed.

Promise: AUTH-10, OPS-9. The control redacts a post that the node stores.
"""

from harness import IS_CONTROL, get_person_reference, run_cli, run_comparison_case
from harness.scenarios.paused_mirror import PausedMirror


def run_scenario():
    mirror = PausedMirror()
    run_cli("member", "set-role", mirror.realm, get_person_reference("beta"), "admin", "-c", "alpha")
    missed_id = mirror.post_message("posted by mistake", "alpha")
    mirror.wait_for_served_head()
    event_id = mirror.marker_ids["SECOND-TEXT"] if IS_CONTROL else missed_id
    options = ["-c", "beta", "--retry-timeout", "15s"]
    return "", run_cli("message", "redact", mirror.realm, event_id, *options, check=False).stderr


run_comparison_case(run_scenario)
