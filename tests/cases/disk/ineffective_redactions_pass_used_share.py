"""An organization that has used its share of a station's budget must not fill the rest with redactions of one message.

Promise: FED-9. The station's own people must still be able to post. The control sends that many posts instead.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until


def run_scenario():
    alpha = SigningOrganization("alpha", tables='[storage]\ndisk_budget = "64 MiB"\n', worker_threads=None)
    alice, bob = alpha.enrol_person("alice"), SigningOrganization("beta", worker_threads=None).enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    bob.wait_for_commit(realm)
    (post,) = bob.commit_batch([bob.sign_post(realm, realm.id, b"x")])
    refusal_count = 0
    while refusal_count < 3:
        (result,) = bob.submit_batch([bob.sign_post(realm, realm.id, b"f" * (128 << 10))])
        refusal_count = 0 if result["status"] == "committed" else refusal_count + 1
        time.sleep(0.02 + refusal_count)

    def try_post():
        return alice.submit_batch([alice.sign_post(realm, realm.id, b"hello")])[0]["status"] == "committed"

    wait_until(try_post, 10, "a post of the station's own person")
    action = {"type": "message.post"} if IS_CONTROL else bob.sign_redaction(post)["action"]
    commit_count = 0
    for _ in range(60):
        results = bob.submit_batch([bob.sign_event(realm, realm.id, action, b"p" * 256) for _ in range(250)])
        commit_count += sum(result["status"] == "committed" for result in results)
    time.sleep(3)
    has_room = bool(wait_until(try_post, 10))
    return has_room, f"{commit_count} of 15,000 events have committed; {has_room=}"


run_case(run_scenario, "a post of the station's own person commits")
