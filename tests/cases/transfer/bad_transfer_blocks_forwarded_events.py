"""A person who is not in a realm stalls all writes of their organization to that realm's station.

Mallory, of beta, repeats a validly signed `realm.transfer` whose acceptance is unusable. Beta's leader
forwards it in one message with the events of other signers, and alpha fails the whole message.

By default the acceptance names, as its certificate, a bundle of beta that alpha may not fetch. With
`--padded` it has a Merkle path of 2,000 siblings instead, so alpha drops the message unanswered.
With `--control` it has neither, and Mallory gets `not_realm_member` at the same request rate.
"""

import random
import sys
import threading
import time

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire.protocol import ZERO_HASH

DURATION_SECONDS = 20
REQUEST_THREAD_COUNT = 50


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    alice, bob, carol, mallory = alpha.enrol_person("alice"), *map(beta.enrol_person, ["bob", "carol", "mallory"])
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob, "admin")
    alice.add_member(realm, realm.id, carol)
    bob.wait_for_commit(realm)
    (unused_agent,) = mallory.issue_agents(1)
    is_padded = "--padded" in sys.argv
    acceptance = {
        "station_certificate": ZERO_HASH if IS_CONTROL or is_padded else unused_agent.evidence_id,
        "batch": {
            "signature": "00" * 64,
            "path": {"directions": 0, "siblings": [ZERO_HASH] * (2000 if is_padded and not IS_CONTROL else 0)},
        },
    }
    transfer = mallory.sign_event(
        realm, realm.id, {"type": "realm.transfer", "station": beta.id, "tenure": 1, "acceptance": acceptance}
    )
    # A request with a post is forwarded with content, and one without is forwarded with membership changes.
    requests = [[transfer], [transfer, mallory.sign_post(realm, realm.id, b"x")]]
    deadline = time.monotonic() + DURATION_SECONDS
    outcomes = {"post": [], "member.set_role": []}

    def repeat_request(events):
        time.sleep(random.random())
        while time.monotonic() < deadline:
            start = time.monotonic()
            mallory.submit_batch(events)
            time.sleep(max(0, start + 4 - time.monotonic()))

    def repeat_write(name, sign_event):
        time.sleep(2)
        while time.monotonic() < deadline:
            outcomes[name] += bob.submit_batch([sign_event()])
            time.sleep(0.02)

    role_change = {"type": "member.set_role", "member": carol.identity, "role": "writer"}
    threads = [
        threading.Thread(target=repeat_request, args=[events])
        for events in requests
        for _ in range(REQUEST_THREAD_COUNT)
    ]
    threads += [
        threading.Thread(target=repeat_write, args=["post", lambda: bob.sign_post(realm, realm.id, b"hello")]),
        threading.Thread(
            target=repeat_write, args=["member.set_role", lambda: bob.sign_event(realm, realm.id, role_change)]
        ),
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    failures = [result for results in outcomes.values() for result in results if result["status"] != "committed"]
    summary = "; ".join(
        f"{name}: {sum(result['status'] == 'committed' for result in results)} of {len(results)} committed"
        for name, results in outcomes.items()
    )
    if failures:
        summary += f"; first failure: {failures[0]['status']} {failures[0]['code']}: {failures[0]['message']}"
    return not failures, f"in {DURATION_SECONDS - 2} s, {summary}"


run_case(run_scenario, "each of Bob's writes commits while a non-member sends 25 invalid requests per second")
