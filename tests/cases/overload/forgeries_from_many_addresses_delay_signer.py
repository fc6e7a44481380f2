"""Requests that name another signer must not make that signer wait for the link, from however many addresses (CORE-13).

From 64 loopback addresses, a client without a key sends posts with invalid signatures in Bob's name. Carol and Bob meanwhile
send small posts, and `events_paced` shows whether his have waited. In the control, all come from one address.
"""

import http.client
import threading

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until
from harness.scenarios.stress_support import BulkWriter

ADDRESS_COUNT, FORGED_POST_COUNT, FORGED_BODY_BYTES = 64, 25, 8_000
ROUND_COUNT = 10


def count_paced_events(node):
    lines = node.send_request("GET", "/metrics", headers=node.get_operator_headers())[1].decode().splitlines()
    return next(int(line.split()[-1]) for line in lines if "events_paced" in line and not line.startswith("#"))


def run_scenario():
    station, partners = SigningOrganization("alpha"), [SigningOrganization(name) for name in ("beta", "gamma")]
    bob, carol = map(station.enrol_person, ["bob", "carol"])
    realm, (node,) = carol.create_realm(), station.nodes
    readers = [partner.enrol_person("reader") for partner in partners]
    for member in bob, *readers:
        carol.add_member(realm, realm.id, member)
    for member in readers:
        member.wait_for_commit(realm)
        member.commit_batch([member.sign_post(realm, realm.id, b"first")])
    request_counts, has_ended = [0] * ADDRESS_COUNT, threading.Event()

    def send_forgeries(index):
        forger = BulkWriter(bob, realm, [node])
        forger.secret_key = bytes(64)
        posts = forger.sign_events([forger.build_post(bytes(FORGED_BODY_BYTES))] * FORGED_POST_COUNT)
        source_address = f"127.0.0.{2 if IS_CONTROL else 2 + index}", 0
        while not has_ended.wait(0.1):
            forger.connection = http.client.HTTPConnection("127.0.0.1", node.client_port, 30, source_address)
            forger.submit_batch(posts)
            request_counts[index] += 1

    for index in range(ADDRESS_COUNT):
        threading.Thread(target=send_forgeries, args=[index], daemon=True).start()
    wait_until(lambda: min(request_counts) >= 2, 90, "two requests from each address")
    for _ in range(ROUND_COUNT):
        for person in carol, bob:
            person.commit_batch([person.sign_post(realm, realm.id, b"note")], timeout_seconds=120)
    has_ended.set()
    # A forged request adds FORGED_POST_COUNT, which exceeds the number of all other posts.
    paced_count = count_paced_events(node) % FORGED_POST_COUNT
    return paced_count == 0, f"{paced_count} of Bob's {ROUND_COUNT} posts have waited for the link"


run_case(run_scenario, "none of Bob's posts waits for the link")
