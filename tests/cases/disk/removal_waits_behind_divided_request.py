"""A full station must order a removal that follows 6 MB of refused posts in one request.

Promise: CORE-11. The node divides the request, and submits no part after the first that fails. With `--control` the
posts are small.
"""

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.scenarios.full_station import start_with_disk_state


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice, bob = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=True)
    batch = [alice.sign_post(realm, realm.id, b"x" * (1 if IS_CONTROL else 900_000)) for _ in range(7)]
    batch.append(alice.sign_event(realm, realm.id, {"type": "member.remove", "member": bob.identity}))
    results = [alice.submit_batch(batch)[-1] for _ in range(3)]
    read_status = bob.fetch_json(f"/v1/realms/{realm.id}/events")[0]
    outcomes = [(result["status"], result["code"], result["message"]) for result in results]
    return read_status == 403, f"the removal's outcomes are {outcomes}; the member's read has status {read_status}"


run_case(run_scenario, "the removed member's read has status 403")
