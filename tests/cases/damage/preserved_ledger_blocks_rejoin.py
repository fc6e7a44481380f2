"""With shared damage, a node whose ledger uses over half of `disk_budget` is admitted and never catches up.

Its preserved ledger counts towards the budget, so the snapshot does not fit. `--control` damages no body.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    get_doctor_line,
    post_filler,
    run_case,
    run_cli,
    wait_until,
)

MARKER = "CONFIRMED-MARKER"


def has_equal_ledgers(nodes):
    event_counts = {sum(copy["event_count"] for copy in node.get_disk_usage()["realms"]) for node in nodes}
    return len(event_counts) == 1


def run_scenario():
    nodes = create_organization("alpha", 3, '[storage]\ncheckpoint_interval_seconds = 1\ndisk_budget = "64 MiB"\n')
    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 36 << 20)
    # A follower that falls behind the filler discards its ledger to make space for a snapshot.
    wait_until(lambda: has_equal_ledgers(nodes), 60, "equal event counts on all nodes")
    time.sleep(3)
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    for node in [] if IS_CONTROL else nodes:
        (path,) = find_files_with(node.directory / "data/governed", MARKER)
        with open(path, "r+b") as file:
            file.seek(file.read().index(MARKER.encode()))
            file.write(b"X")
    (log_directory,) = (follower.directory / "data").glob("**/log")
    shutil.rmtree(log_directory)
    follower.start_server()
    is_ready = follower.wait_until_ready(40, check=False).returncode == 0
    return is_ready, f"ready: {is_ready}; {get_doctor_line(follower, 'disk')}"


run_case(run_scenario, "the follower is ready within 40 s of its restart")
