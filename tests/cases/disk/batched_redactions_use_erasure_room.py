"""A full station must commit one redaction of a message, also if one request holds 500 of them.

Promise: CORE-11, since the repetitions use the room of other erasures. With `--control` the first redaction has a
request of its own.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.full_station import start_with_disk_state


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice = alpha.enrol_person("alice")
    realm = alice.create_realm()
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, b"secret")])
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=True)
    redactions = [alice.sign_redaction(post) for _ in range(500)]
    if IS_CONTROL:
        alice.commit_batch(redactions[:1])
    commit_count = sum(result["status"] == "committed" for result in alice.submit_batch(redactions))
    return commit_count == 1, f"{commit_count} redactions of one message have committed"


run_case(run_scenario, "one redaction commits")
