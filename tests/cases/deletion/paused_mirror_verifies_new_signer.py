"""A mirror whose budget is used up must erase what a new key redacts, also after a revocation and before its person leaves.

Promise: AUTH-10, FED-1. The mirror has to fetch that evidence in order to verify the redaction. The control has no budget.
"""

import time

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until

MARKER = "POSTED-BY-MISTAKE"


def run_scenario():
    alpha, beta = (SigningOrganization(name, worker_threads=None) for name in ("alpha", "beta"))
    alice, carol, bob, (node,) = (
        alpha.enrol_person("alice"),
        alpha.enrol_person("carol"),
        beta.enrol_person("bob"),
        beta.nodes,
    )
    realm, own_realm = alice.create_realm(), bob.create_realm("own")
    for member in (bob, carol):
        alice.add_member(realm, realm.id, member)
    (post,) = carol.commit_batch([carol.sign_post(realm, realm.id, MARKER.encode())])
    for _ in range(70):
        bob.commit_batch([bob.sign_post(own_realm, own_realm.id, b"f" * (256 << 10))])
    wait_until(lambda: find_files_with(node.data_directory, MARKER), 30, "the member stores the post")
    node.restart_server("" if IS_CONTROL else '[storage]\ndisk_budget = "16 MiB"\n')
    revoked_agent, agent = carol.issue_agents(2)
    alpha.administrator.run_command("grant", "revoke", revoked_agent.grant_id)
    time.sleep(1)
    agent.commit_batch([agent.sign_redaction(post)])
    carol.commit_action(realm, realm.id, {"type": "member.leave"})
    is_erased = wait_until(lambda: not find_files_with(node.data_directory, MARKER), 60, interval_seconds=1)
    return bool(is_erased), f"the files with the text: {find_files_with(node.data_directory, MARKER)}"


run_case(run_scenario, "within 60 s the member's files lack the text")
