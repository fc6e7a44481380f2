"""A full station commits a post if a valid removal follows it in its request.

`reserved_disk_bytes` exceeds the free space. `--control` leaves out the removal.
"""

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    (node,) = alpha.nodes
    alice, bob = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    node.stop_server()
    with open(node.directory / "node.toml", "a") as file:
        file.write(f"[storage]\nreserved_disk_bytes = {1 << 50}\n")
    node.start_server()

    def is_post_refused():
        return alice.submit_batch([alice.sign_post(realm, realm.id, b"x")])[0]["code"] == "storage_unavailable"

    wait_until(is_post_refused, 60, "a full station", interval_seconds=0.1)
    removal = alice.sign_event(realm, realm.id, {"type": "member.remove", "member": bob.identity})
    post = alice.sign_post(realm, realm.id, b"x")
    result = alice.submit_batch([post] if IS_CONTROL else [post, removal])[0]
    return result["code"] == "storage_unavailable", f"the post: {result['code'] or result['status']}"


run_case(run_scenario, "the post gets storage_unavailable")
