"""A member's node that lacks the memory to advance a realm must not serve a redacted message, nor a removed person.

Promise: AUTH-10, AUTH-6. The realm's records exceed what the member may hold. The owner then redacts a message and
removes one of the member's persons. An error is also correct. The control leaves the member's memory as it is.
"""

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until
from harness.scenarios.memory_limits import limit_memory
from harness.scenarios.stress_support import put_records

MARKER = "POSTED-BY-MISTAKE"
MEMORY_KIB = 6 << 10
RECORD_COUNT = 14_000


def run_scenario():
    station = SigningOrganization("alpha")
    member = SigningOrganization(
        "beta", 3, prepare_node=None if IS_CONTROL else lambda it: limit_memory(it, MEMORY_KIB)
    )
    alice, bob = station.enrol_person("alice"), member.enrol_person("bob")
    realm = alice.create_realm("inventory")
    alice.add_member(realm, realm.id, bob)
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, MARKER.encode())])
    for node in (nodes := member.nodes):
        bob.wait_for_commit(realm, node)
    put_records(alice, realm, station.nodes, range(RECORD_COUNT), lambda index: f"item/{index}", process_count=1)
    alice.commit_batch([alice.sign_redaction(post)])
    alice.commit_action(realm, realm.id, {"type": "member.remove", "member": bob.identity})

    def list_violations():
        responses = [(node, bob.fetch_json(f"/v1/realms/{realm.id}/events/{post['id']}", node=node)) for node in nodes]
        reads = [f"{node.name} serves the post" for node, (status, _) in responses if status == 200]
        return reads + [
            f"{node.name} stores the text" for node in nodes if find_files_with(node.data_directory, MARKER)
        ]

    return wait_until(lambda: not list_violations(), 75, interval_seconds=0.5), list_violations()


run_case(run_scenario, "within 75 s no node of the member serves the removed person or stores the text")
