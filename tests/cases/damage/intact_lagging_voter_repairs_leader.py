"""An intact voter needs a snapshot while its siblings have two damaged bodies, of which it has only the first.

`--control` damages no body.
"""

import time

from harness import IS_CONTROL, find_files_with, post_filler, run_case, run_cli, wait_until
from harness.scenarios.shared_damage import MARKER, damage_text, start_station


def run_scenario():
    realm, siblings, follower = start_station()
    run_cli("post", realm, "LATER-MARKER", "-c", "alpha")
    for _ in range(6):
        post_filler(realm, "alpha", 1 << 20)
        time.sleep(1)
    for node in [] if IS_CONTROL else siblings:
        damage_text(node, MARKER)
        damage_text(node, "LATER-MARKER")
    run_cli("post", realm, "LAST-MARKER", "-c", "alpha")
    follower.start_server()
    directory = follower.directory / "data/governed"
    has_caught_up = bool(wait_until(lambda: find_files_with(directory, "LAST-MARKER"), 90))
    is_ready = follower.wait_until_ready(30, check=False).returncode == 0
    has_body = bool(find_files_with(directory, MARKER))
    return has_caught_up and is_ready and has_body, f"{has_caught_up=}; {is_ready=}; {has_body=}"


run_case(run_scenario, "the follower catches up, and its ledger still has the body of which it had the only copy")
