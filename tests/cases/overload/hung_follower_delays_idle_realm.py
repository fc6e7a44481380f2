"""A follower whose disk hangs must not delay the first post in an idle, large realm for long.

Promise: CORE-10. strace keeps one follower from reading the realm's saved state. The control does not delay it.
"""

import time

from harness import IS_CONTROL, SigningOrganization, attach_strace, find_leader, run_case, wait_until
from harness.scenarios.stress_support import put_records

RECORD_COUNT = 10_000
READ_DELAY = "1us" if IS_CONTROL else "60s"
MAX_SECONDS = 8


def run_scenario():
    station = SigningOrganization("alpha", 3)
    alice = station.enrol_person("alice")
    large_realm, small_realm = alice.create_realm("inventory"), alice.create_realm("chat")
    put_records(alice, large_realm, station.nodes, range(RECORD_COUNT), lambda index: f"item/{index}")
    for node in station.nodes:
        alice.wait_for_commit(large_realm, node)
    station.stop_servers()
    station.start_servers()
    wait_until(lambda: all(node.is_ready() for node in station.nodes), 60, "the station's nodes are ready")
    leader = find_leader(station.nodes)
    alice.commit_batch([alice.sign_post(small_realm, small_realm.id, b"connected")], leader)
    follower = next(node for node in station.nodes if node is not leader)
    paths = [f"-P{path.resolve()}" for path in follower.data_directory.glob("governed/**/*.snapshot")]
    attach_strace(follower, *paths, "-etrace=pread64", f"-einject=pread64:delay_enter={READ_DELAY}")
    start_time = time.monotonic()
    alice.commit_batch([alice.sign_post(large_realm, large_realm.id, b"first use")], leader)
    duration_seconds = time.monotonic() - start_time
    return duration_seconds < MAX_SECONDS, f"the post took {duration_seconds:.1f} s"


run_case(run_scenario, f"the post takes less than {MAX_SECONDS} s")
