"""A write that needs more than 4 s on its way to the station's leader gets no receipt.

One request has two posts of 1,000 KiB, which need 6.8 s on a link of 2.4 Mbit/s. A member sends it to another
organization's station. The control has no bandwidth limit.
"""

import os

from harness import IS_CONTROL, create_linked_organizations, run_case

BYTES_PER_SECOND = 300_000


def run_scenario():
    link, alice, bob = create_linked_organizations()
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    link.bytes_per_second = None if IS_CONTROL else BYTES_PER_SECOND
    results = bob.submit_batch([bob.sign_post(realm, realm.id, os.urandom(1000 << 10)) for _ in range(2)], timeout=60)
    statuses = [result["status"] for result in results]
    return statuses == ["committed"] * 2, f"the posts are {statuses}"


run_case(run_scenario, "both posts get a receipt at the first attempt")
