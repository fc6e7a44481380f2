"""Requests that name another signer must not make that signer's own posts wait for the link (CORE-13).

From another address, a client without a key sends large posts with invalid signatures in Bob's name, each on a new
connection. Carol and Bob then each send a small post, and `events_paced` shows whether his has waited.
In the control, the forged posts name Mallory.
"""

import http.client

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.stress_support import BulkWriter

FORGED_POST_COUNT, FORGED_BODY_BYTES = 25, 120_000
ROUND_COUNT = 10


def count_paced_events(node):
    lines = node.send_request("GET", "/metrics", headers=node.get_operator_headers())[1].decode().splitlines()
    return next(int(line.split()[-1]) for line in lines if "events_paced" in line and not line.startswith("#"))


def run_scenario():
    station, partners = SigningOrganization("alpha"), [SigningOrganization(name) for name in ("beta", "gamma")]
    bob, carol, mallory = map(station.enrol_person, ["bob", "carol", "mallory"])
    realm, (node,) = carol.create_realm(), station.nodes
    members = [bob, mallory, *(partner.enrol_person("reader") for partner in partners)]
    for member in members:
        carol.add_member(realm, realm.id, member)
    for member in members:
        member.wait_for_commit(realm)
        member.commit_batch([member.sign_post(realm, realm.id, b"first")])
    forger = BulkWriter(mallory if IS_CONTROL else bob, realm, [node])
    forger.secret_key = bytes(64)
    forged_posts = forger.sign_events([forger.build_post(bytes(FORGED_BODY_BYTES))] * FORGED_POST_COUNT)
    for _ in range(ROUND_COUNT):
        forger.connection = http.client.HTTPConnection("127.0.0.1", node.client_port, 30, ("127.0.0.2", 0))
        forger.submit_batch(forged_posts)
        for person in (carol, bob):
            person.commit_batch([person.sign_post(realm, realm.id, b"note")])
    # A forged request adds FORGED_POST_COUNT, which exceeds the number of all other posts.
    paced_count = count_paced_events(node) % FORGED_POST_COUNT
    return paced_count == 0, f"{paced_count} of Bob's {ROUND_COUNT} posts have waited for the link"


run_case(run_scenario, "none of Bob's posts waits for the link")
