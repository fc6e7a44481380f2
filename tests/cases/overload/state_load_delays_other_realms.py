"""The first post in a station's idle, large realm must delay no other realm, at any of its nodes or at a partner.

strace makes each node's load of that state take seconds, as millions of records do. The control does not delay it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, SigningOrganization, attach_strace, find_leader, run_case, wait_until
from harness.scenarios.stress_support import BulkWriter, measure_slowest_commit, put_records

RECORD_COUNT = 10_000
READ_DELAY = "1us" if IS_CONTROL else "3s"
MAX_SECONDS = 2
MEASUREMENT_SECONDS = 10


def measure_slowest_read(person, realm, node):
    end_time, max_seconds = time.monotonic() + MEASUREMENT_SECONDS, 0
    while (start_time := time.monotonic()) < end_time:
        person.wait_for_commit(realm, node)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        time.sleep(0.02)
    return max_seconds


def run_scenario():
    station, partner = SigningOrganization("alpha", 3), SigningOrganization("beta")
    alice, bob = station.enrol_person("alice"), partner.enrol_person("bob")
    realms = large_realm, small_realm = alice.create_realm("inventory"), alice.create_realm("chat")
    for realm in realms:
        alice.add_member(realm, realm.id, bob)
    put_records(alice, large_realm, station.nodes, range(RECORD_COUNT), lambda index: f"item/{index}")
    for node in station.nodes:
        alice.wait_for_commit(large_realm, node)
    station.stop_servers()
    station.start_servers()
    wait_until(lambda: all(node.is_ready() for node in station.nodes), 60, "the station's nodes are ready")
    bob.wait_for_commit(small_realm)
    bob.commit_batch([bob.sign_post(small_realm, small_realm.id, b"connected")])
    for node in station.nodes:
        alice.wait_for_commit(small_realm, node)
        paths = [f"-P{path.resolve()}" for path in node.data_directory.glob("governed/**/*.snapshot")]
        attach_strace(node, *paths, "-etrace=pread64", f"-einject=pread64:delay_enter={READ_DELAY}")
    leader = find_leader(station.nodes)
    follower = next(node for node in station.nodes if node is not leader)
    writers = {"leader": (alice, leader), "follower": (alice, follower), "partner": (bob, partner.nodes[0])}
    with ThreadPoolExecutor(4) as pool:
        measurements = {
            f"post at the {name}": pool.submit(
                measure_slowest_commit, BulkWriter(person, small_realm, [node]), MEASUREMENT_SECONDS
            )
            for name, (person, node) in writers.items()
        }
        measurements["read at the follower"] = pool.submit(measure_slowest_read, alice, small_realm, follower)
        time.sleep(1)
        bob.commit_batch([bob.sign_post(large_realm, large_realm.id, b"first use")])
        durations = {name: round(measurement.result(), 2) for name, measurement in measurements.items()}
    return max(durations.values()) < MAX_SECONDS, f"the slowest requests took {durations} s"


run_case(run_scenario, f"each request for the other realm takes less than {MAX_SECONDS} s")
