"""A member's node that lacks the memory to advance a realm should erase a record's value that the realm has erased.

Promise: AUTH-11. The realm's records exceed what the member may hold. The owner then replaces a record, and redacts its
first value and a message. The control leaves the member's memory as it is.
"""

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until
from harness.scenarios.memory_limits import limit_memory
from harness.scenarios.stress_support import put_records

VALUE, MESSAGE = b"STORED-BY-MISTAKE", b"POSTED-BY-MISTAKE"
MEMORY_KIB = 6 << 10
RECORD_COUNT = 14_000


def run_scenario():
    station = SigningOrganization("alpha")
    member = SigningOrganization("beta", prepare_node=None if IS_CONTROL else lambda it: limit_memory(it, MEMORY_KIB))
    alice, bob = station.enrol_person("alice"), member.enrol_person("bob")
    realm = alice.create_realm("inventory")
    alice.add_member(realm, realm.id, bob)
    events = [alice.sign_put(realm, realm.id, "key", VALUE), alice.sign_post(realm, realm.id, MESSAGE)]
    put, post = alice.commit_batch(events)
    bob.wait_for_commit(realm)
    put_records(alice, realm, station.nodes, range(RECORD_COUNT), lambda index: f"item/{index}", process_count=1)

    def is_member_paused():
        alice.commit_batch([alice.sign_put(realm, realm.id, "probe", b"value")])
        return bob.fetch_json(f"/v1/realms/{realm.id}/events", limit=1)[1].get("code") == "replica_behind"

    if not IS_CONTROL:
        wait_until(is_member_paused, 120, "the member's pause", 1)
    alice.commit_batch([alice.sign_put(realm, realm.id, "key", b"replacement")])
    alice.commit_batch([alice.sign_redaction(put), alice.sign_redaction(post)])
    has_copy = lambda marker: bool(find_files_with(member.nodes[0].data_directory, marker))
    wait_until(lambda: not has_copy(MESSAGE), 120, "the message's erasure", 0.5)
    return wait_until(lambda: not has_copy(VALUE), 15), f"the member's files have the value: {has_copy(VALUE)}"


run_case(run_scenario, "the value leaves the member's files together with the message")
