"""The duration of a first filtered search depends on events that the reader may not read.

Two realms have the same readable events, and one has many more in a private circle. Each sample follows a restart,
which empties the read index. With `--control` both realms have those hidden events.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case

BATCH_COUNT, BATCH_SIZE = 100, 2000
SAMPLE_COUNT = 5
MAX_RATIO = 4


def measure_search(reader, realm):
    """Return the seconds that a search for an absent action takes."""
    reader.wait_for_commit(realm)
    start_time = time.monotonic()
    assert not reader.list_events(realm, action="message.edit")
    return time.monotonic() - start_time


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice, bob = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    durations = {}
    for batch_count in (BATCH_COUNT if IS_CONTROL else 0, BATCH_COUNT):
        realm = alice.create_realm()
        alice.add_member(realm, realm.id, bob)
        circle = alice.create_circle(realm, "private")
        for _ in range(batch_count):
            alice.commit_batch([alice.sign_post(realm, circle, b"x") for _ in range(BATCH_SIZE)])
        durations[realm] = []
    for _ in range(SAMPLE_COUNT):
        node.stop_server()
        node.start_server()
        node.wait_until_ready(60)
        for realm, samples in durations.items():
            samples.append(measure_search(bob, realm))
    first, second = (min(samples) * 1000 for samples in durations.values())
    return second < MAX_RATIO * first, f"the fastest searches took {first:.1f} ms and {second:.1f} ms"


run_case(run_scenario, f"the second realm's search takes less than {MAX_RATIO} times as long as the first's")
