"""A member never gets a commit that needs more than 3 s on its link, and downloads it again without end.

The link has 10 Mbit/s. During an outage of one second, one request commits four posts of 1,000 KiB, which
need 3.3 s on that link. The control sends the same posts in four requests, which gives four commits.
"""

import os
import time

from harness import IS_CONTROL, count_lagging_realms, create_linked_organizations, run_case

BYTES_PER_SECOND = 10_000_000 // 8
OBSERVATION_SECONDS = 90


def run_scenario():
    link, alice, bob = create_linked_organizations()
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    link.bytes_per_second = BYTES_PER_SECOND
    link.set_down(True)
    time.sleep(0.5)
    posts = [alice.sign_post(realm, realm.id, os.urandom(1000 << 10)) for _ in range(4)]
    for batch in [[post] for post in posts] if IS_CONTROL else [posts]:
        alice.commit_batch(batch)
    time.sleep(0.5)
    link.set_down(False)
    start_time = time.monotonic()
    while (is_lagging := count_lagging_realms(bob, [realm])) and time.monotonic() - start_time < OBSERVATION_SECONDS:
        time.sleep(0.5)
    seconds, received_mb = time.monotonic() - start_time, link.received_bytes[bob.organization.nodes[0]] / 1e6
    return seconds <= 30, (
        f"{seconds:.1f} s after the heal the member {'lacks' if is_lagging else 'has'} the posts, "
        f"and has received {received_mb:.1f} MB"
    )


run_case(run_scenario, "the member has the 4.1 MB of posts within 30 s of the heal")
