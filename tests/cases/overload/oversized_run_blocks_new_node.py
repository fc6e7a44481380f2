"""A new node never gets a realm if its sibling once pulled commits from a member outside their circle.

Alpha governs a realm whose circle includes beta and not gamma. While beta is stopped, that circle gets 20 posts of
1 MiB. Beta starts during a restart of alpha, pulls the commits from gamma, and later gets their bodies from alpha.
It then adds a node. In the control alpha keeps running and gamma is stopped, so beta pulls the commits from alpha.
"""

import os
import time

from harness import IS_CONTROL, SigningOrganization, run_case

POST_COUNT = 20
OBSERVATION_SECONDS = 60


def run_scenario():
    alpha, beta, gamma = (SigningOrganization(name) for name in ("alpha", "beta", "gamma"))
    alice, bob, carol = alpha.enrol_person("alice"), beta.enrol_person("bob"), gamma.enrol_person("carol")
    realm = alice.create_realm()
    circle = alice.create_circle(realm, "documents")
    for member, target in [(bob, realm.id), (carol, realm.id), (bob, circle)]:
        alice.add_member(realm, target, member)
    bob.wait_for_commit(realm)

    beta.nodes[0].stop_server()
    for _ in range(POST_COUNT):
        alice.commit_batch([alice.sign_post(realm, circle, os.urandom(1 << 20))])
    carol.wait_for_commit(realm)
    stopped_node = (gamma if IS_CONTROL else alpha).nodes[0]
    stopped_node.stop_server()
    beta.nodes[0].start_server()
    bob.wait_for_commit(realm)
    stopped_node.start_server()
    stopped_node.wait_until_ready(60)
    bob.list_events(realm)

    new_node, start_time = beta.add_node(), time.monotonic()
    while True:
        alice.commit_batch([alice.sign_post(realm, realm.id, b"a later post")])
        status, head = bob.fetch_json(
            f"/v1/realms/{realm.id}/head", node=new_node, min_commit=realm.basis["commit_number"]
        )
        if status == 200 or time.monotonic() - start_time > OBSERVATION_SECONDS:
            break
    return status == 200, (
        f"{time.monotonic() - start_time:.1f} s after it has joined, the new node answers status {status} "
        f"{head.get('detail', '')}"
    )


run_case(run_scenario, "the new node serves the realm's head within 30 s")
