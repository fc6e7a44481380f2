"""A full station commits any number of redactions of one message, which use the room of other erasures.

`reserved_disk_bytes` exceeds the free space. With `--control` the second redaction names another message, and commits.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.full_station import start_with_disk_state


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice = alpha.enrol_person("alice")
    realm = alice.create_realm()
    first_post, second_post = alice.commit_batch([alice.sign_post(realm, realm.id, b"secret") for _ in range(2)])
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=True)
    redaction = alice.sign_redaction(first_post)
    alice.commit_batch([redaction])
    batch = [redaction, alice.sign_redaction(second_post if IS_CONTROL else first_post)]
    codes = [result["code"] for result in alice.submit_batch(batch)]
    return codes == [None, None if IS_CONTROL else "invalid_request"], f"the codes are {codes}"


run_case(run_scenario, "a retry gets its receipt, and a second redaction of the message is refused")
