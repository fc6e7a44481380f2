"""One valid request stops a whole station for good if its Raft entry needs more than 1.3 s between the nodes.

Each pair of three nodes has a link of 20 Mbit/s, without a fault. One request has four posts of 1,000 KiB, which
need 1.6 s on a link. It is not repeated. The control sends the same posts in four requests.
"""

import os
import time

from harness import IS_CONTROL, SigningOrganization, ThrottledLink, find_leader, run_case

BYTES_PER_SECOND = 20_000_000 // 8
OBSERVATION_SECONDS = 90


def run_scenario():
    link = ThrottledLink("connection")
    organization = SigningOrganization("alpha", 3, prepare_node=link.add_node)
    person = organization.enrol_person("alice")
    realm, other_realm = person.create_realm(), person.create_realm("other")
    link.bytes_per_second, leader = BYTES_PER_SECOND, find_leader(organization.nodes)
    posts = [person.sign_post(realm, realm.id, os.urandom(1000 << 10)) for _ in range(4)]
    start_time = time.monotonic()
    for batch in [[post] for post in posts] if IS_CONTROL else [posts]:
        person.submit_batch(batch, leader, timeout=10)
    post, attempt_count = person.sign_post(other_realm, other_realm.id, b"hello"), 0
    while True:
        result, attempt_count = (
            person.submit_batch([post], organization.nodes[attempt_count % 3], timeout=5)[0],
            attempt_count + 1,
        )
        if result["status"] == "committed" or time.monotonic() - start_time > OBSERVATION_SECONDS:
            break
        time.sleep(1)
    seconds = time.monotonic() - start_time
    status, head = person.fetch_json(f"/v1/realms/{other_realm.id}/head", node=leader)
    return result["status"] == "committed" and seconds <= 60, (
        f"after {seconds:.1f} s and {attempt_count} attempts a 5-byte post to another realm is {result['status']} ({result['code']}), a read "
        f"gets status {status} ({head.get('code')}), and the nodes have exchanged {sum(link.received_bytes.values()) / 1e6:.0f} MB"
    )


run_case(run_scenario, "the station commits another realm's post within 60 s of the large request")
