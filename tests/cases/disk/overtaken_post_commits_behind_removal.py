"""A post that a removal has overtaken on a full station must not commit behind it once the station has room.

`reserved_disk_bytes` exceeds the free space. With `--control` the station is never full, and both events commit.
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
    start_with_disk_state(node, alice, realm, is_full=not IS_CONTROL)
    removal = alice.sign_event(realm, realm.id, {"type": "member.remove", "member": bob.identity})
    batch = [alice.sign_post(realm, realm.id, b"x"), removal]

    def submit_batch():
        return [result["status"] for result in alice.submit_batch(batch)]

    first_statuses = submit_batch()
    read_status = bob.fetch_json(f"/v1/realms/{realm.id}/events")[0]
    node.stop_server()
    start_with_disk_state(node, alice, realm, is_full=False)
    observed = first_statuses, read_status, submit_batch()
    # With a receipt for the removal, a client could repeat the post alone.
    expected = ["unknown", "unknown"], 403, ["refused", "committed"]
    if IS_CONTROL:
        expected = ["committed"] * 2, 403, ["committed"] * 2
    return observed == expected, f"first statuses, the member's read status, repeated statuses: {observed}"


run_case(run_scenario, "the removal takes effect at once, and the repetition refuses the post")
