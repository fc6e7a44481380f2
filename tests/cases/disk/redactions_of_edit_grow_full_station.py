"""A full station must not commit any number of redactions of a message that has an edit and no post.

Promise: OPS-11, CORE-11. No budget limits erasures, so one writer could fill the file system with them.
`reserved_disk_bytes` exceeds the free space. In the control the message has a post too.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.full_station import start_with_disk_state


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice = alpha.enrol_person("alice")
    realm = alice.create_realm()
    post = alice.sign_post(realm, realm.id, b"secret")
    if IS_CONTROL:
        alice.commit_batch([post])
    alice.commit_action(realm, realm.id, {"type": "message.edit", "author": alice.identity, "post": post["id"]}, b"x")
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=True)
    results = [alice.submit_batch([alice.sign_redaction(post)])[0] for _ in range(50)]
    commit_count = sum(result["status"] == "committed" for result in results)
    return commit_count == 1, f"{commit_count} of 50 redactions have committed"


run_case(run_scenario, "only the first redaction commits")
