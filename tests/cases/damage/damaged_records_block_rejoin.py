"""A node that has lost its Raft log and has the only intact ledger does not rejoin if its siblings' records are damaged.

`--control` damages no record.
"""

import shutil

from harness import IS_CONTROL, run_case
from harness.scenarios.shared_damage import start_station


def run_scenario():
    _, siblings, follower = start_station()
    for node in [] if IS_CONTROL else siblings:
        with open(min((node.directory / "data/governed").glob("*.records")), "r+b") as file:
            # The first record's checksum.
            file.write(bytes(4))
    (log_directory,) = (follower.directory / "data").glob("**/log")
    shutil.rmtree(log_directory)
    follower.start_server()
    is_ready = follower.wait_until_ready(20, check=False).returncode == 0
    return is_ready, f"ready: {is_ready}"


run_case(run_scenario, "the follower is ready within 20 s of its restart")
