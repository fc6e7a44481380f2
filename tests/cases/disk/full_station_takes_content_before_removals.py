"""A full station commits any amount of content whose requests end with a removal, and then refuses redactions.

A writer of another organization leaves one of its own circles per request, and so also passes its disk share.
With `--control` the leave precedes the posts.
"""

import os
import time

from harness import IS_CONTROL, SigningOrganization, run_case

REQUEST_COUNT = 60


def run_scenario():
    alpha, beta = (
        SigningOrganization("alpha", tables='[storage]\ndisk_budget = "32 MiB"\n', worker_threads=None),
        SigningOrganization("beta", worker_threads=None),
    )
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    (secret,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"secret")])
    circles = [alice.create_circle(realm, f"circle-{index}") for index in range(REQUEST_COUNT)]
    for circle in circles:
        alice.add_member(realm, circle, bob)
    bob.wait_for_commit(realm)

    def post_until_refused():
        while not alice.submit_batch([alice.sign_post(realm, realm.id, os.urandom(1 << 16))])[0]["code"]:
            pass

    for _ in range(8):
        post_until_refused()
        time.sleep(1.5)
    body_bytes, committed_bytes = 1 << 18, 0
    for circle in circles:
        post = bob.sign_post(realm, realm.id, os.urandom(body_bytes))
        leave = bob.sign_event(realm, circle, {"type": "member.leave"})
        result = bob.submit_batch([leave, post])[1] if IS_CONTROL else bob.submit_batch([post, leave])[0]
        if result["code"]:
            body_bytes = max(body_bytes // 2, 1 << 15)
            time.sleep(0.5)
        else:
            committed_bytes += body_bytes
    deadline = time.monotonic() + 20
    while (code := alice.submit_batch([alice.sign_redaction(secret)])[0]["code"]) and time.monotonic() < deadline:
        time.sleep(1)
    return code is None and committed_bytes < 1 << 19, f"{committed_bytes=}; the redaction: {code or 'committed'}"


run_case(run_scenario, "the full station refuses the posts and commits the redaction")
