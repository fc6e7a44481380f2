"""An event that loses to a rival in its own proposal gets the refusal, and no unknown outcome.

Promise: api.md, "Checked commits". One request holds two creations of one circle name, and another holds a post and an
invitation to its circle. A client cannot take a refusal after `unknown` for final. The control sends one event per request.
"""

from harness import IS_CONTROL, SigningOrganization, run_comparison_case
from harness.wire import protocol


def run_scenario():
    alpha = SigningOrganization("alpha")
    owner, guest = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = owner.create_realm()
    nonce = f"{b'chck'.hex()}{realm.basis['commit_number']:08x}"
    descriptor = protocol.CIRCLE_DESCRIPTOR.encode({"secret": "11" * 32, "name": "tasks"})
    creations = [
        owner.sign_event(realm, realm.id, {"type": "circle.create"}, descriptor, nonce=nonce) for _ in range(2)
    ]
    addition = {"type": "member.add", "member": guest.identity, "role": "reader"}
    invitation = [
        owner.sign_post(realm, realm.id, b"INTERNAL"),
        owner.sign_event(realm, realm.id, addition, nonce=nonce),
    ]
    batches = [[event] for event in creations + invitation] if IS_CONTROL else [creations, invitation]
    actual = [(result["status"], result["code"]) for batch in batches for result in owner.submit_batch(batch)]
    return [("committed", None), ("refused", "invalid_request")] * 2, actual


run_comparison_case(run_scenario)
