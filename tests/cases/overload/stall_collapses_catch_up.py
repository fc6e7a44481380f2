"""One stall of 3.5 s during a catch-up stops it for good, while the link stays saturated with abandoned pages.

The link has 10 Mbit/s. 100 realms each get one post of 150 KiB during an outage, which need 12 s on that link.
After the first megabyte of the catch-up the link delivers nothing for 3.5 s, and no session closes.
The control has no stall.
"""

import os
import time

from harness import IS_CONTROL, count_lagging_realms, create_linked_organizations, run_case, wait_until

BYTES_PER_SECOND = 10_000_000 // 8
REALM_COUNT = 100
STALL_SECONDS = 3.5
OBSERVATION_SECONDS = 90


def run_scenario():
    link, alice, bob = create_linked_organizations()
    node = bob.organization.nodes[0]
    realms = [alice.create_realm(f"realm{index}") for index in range(REALM_COUNT)]
    for realm in realms:
        alice.add_member(realm, realm.id, bob)
    for realm in realms:
        bob.wait_for_commit(realm)
    link.bytes_per_second = BYTES_PER_SECOND
    link.set_down(True)
    time.sleep(0.5)
    for realm in realms:
        alice.commit_batch([alice.sign_post(realm, realm.id, os.urandom(150 << 10))])
    initial_bytes = link.received_bytes[node]
    link.set_down(False)
    wait_until(
        lambda: link.received_bytes[node] > initial_bytes + 1_000_000,
        30,
        "the start of the catch-up",
        interval_seconds=0.1,
    )
    if not IS_CONTROL:
        link.is_paused = True
        time.sleep(STALL_SECONDS)
        link.is_paused = False
    start_time = time.monotonic()
    while (lagging_count := count_lagging_realms(bob, realms)) and time.monotonic() - start_time < OBSERVATION_SECONDS:
        time.sleep(0.5)
    seconds, received_mb = time.monotonic() - start_time, (link.received_bytes[node] - initial_bytes) / 1e6
    return seconds <= 30, (
        f"{seconds:.1f} s after the last fault {lagging_count} of {REALM_COUNT} realms lag, "
        f"and the member has received {received_mb:.1f} MB"
    )


run_case(run_scenario, "the member has the 15.4 MB of posts within 30 s of the last fault")
