"""A transfer stops its realm for good if the new station once pulled commits from a member outside their circle.

Alpha governs a realm with a circle of its own. While beta is stopped, that circle gets 12 posts of 1 MiB. Beta
starts during a restart of alpha, and so pulls the 12 commits from gamma. The realm is then transferred to beta.
In the control alpha keeps running and gamma is stopped, so beta pulls the same commits from alpha.
"""

import os
import time

from harness import IS_CONTROL, SigningOrganization, run_case

POST_COUNT = 12
OBSERVATION_SECONDS = 60


def run_scenario():
    alpha, beta, gamma = (SigningOrganization(name) for name in ("alpha", "beta", "gamma"))
    alice, bob, carol = alpha.enrol_person("alice"), beta.enrol_person("bob"), gamma.enrol_person("carol")
    realm = alice.create_realm()
    circle = alice.create_circle(realm, "documents")
    for member in (bob, carol):
        alice.add_member(realm, realm.id, member)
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
    bob.commit_batch([bob.sign_post(realm, realm.id, b"before the transfer")])

    beta.nodes[0].run_command("station", "accept-transfer", realm.id, "--output", "acceptance.json")
    alice.run_command("realm", "transfer", "acceptance.json")
    post, start_time, has_restarted = bob.sign_post(realm, realm.id, b"after the transfer"), time.monotonic(), False
    while (result := bob.submit_batch([post])[0])[
        "status"
    ] == "unknown" and time.monotonic() - start_time < OBSERVATION_SECONDS:
        if time.monotonic() - start_time > OBSERVATION_SECONDS / 2 and not has_restarted:
            for organization in (alpha, beta, gamma):
                organization.nodes[0].stop_server()
                organization.nodes[0].start_server()
            has_restarted = True
        time.sleep(0.5)
    report = beta.nodes[0].run_command("doctor", check=False).stdout
    failures = [line.strip() for line in report.splitlines() if "proposal" in line]
    return result["status"] == "committed", (
        f"{time.monotonic() - start_time:.1f} s after the transfer{', and after a restart of all nodes,' * has_restarted} "
        f"the post is {result['status']} ({result['message']}); doctor at beta: {failures}"
    )


run_case(run_scenario, "a post commits after the transfer")
