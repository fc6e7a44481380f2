"""A full station refuses a removal that follows a post of its realm in one request, and the member keeps reading.

`reserved_disk_bytes` exceeds the free space. With `--control` the removal precedes the post.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case, wait_until

ATTEMPT_COUNT = 5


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
    for _ in range(ATTEMPT_COUNT):
        results = alice.submit_batch([removal, post] if IS_CONTROL else [post, removal])
        time.sleep(0.5)
    outcomes = {result["action"]["type"]: result["code"] or result["status"] for result in results}
    read_status = bob.fetch_json(f"/v1/realms/{realm.id}/events")[0]
    has_passed = outcomes["member.remove"] == "committed" and read_status == 403
    return has_passed, f"{outcomes}; the member's read has status {read_status}"


run_case(run_scenario, "the removal commits, and the member's read has status 403")
