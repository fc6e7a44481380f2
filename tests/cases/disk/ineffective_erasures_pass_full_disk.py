"""A full station must commit only the erasures that end something, since the disk budget does not limit them.

Promise: CORE-11. `reserved_disk_bytes` exceeds the free space. With `--control` the station has room, and commits all.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.full_station import start_with_disk_state


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice, bob = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"secret")])
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=not IS_CONTROL)

    def count_commits(batch):
        return sum(result["status"] == "committed" for result in alice.submit_batch(batch))

    demotion = {"type": "member.set_role", "member": bob.identity, "role": "reader"}
    redaction = {"type": "message.redact", "author": post["author"], "post": post["id"]}
    commit_counts = {
        "demotions": count_commits([alice.sign_event(realm, realm.id, demotion) for _ in range(3)]),
        "early redactions": count_commits([alice.sign_redaction(alice.sign_post(realm, realm.id, b"unsent"))]),
        "redactions with a body": count_commits([alice.sign_event(realm, realm.id, redaction, b"x" * 100_000)]),
    }
    return list(commit_counts.values()) == ([3, 1, 1] if IS_CONTROL else [1, 0, 0]), f"{commit_counts=}"


run_case(run_scenario, "only the first demotion commits")
