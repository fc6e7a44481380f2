"""A node that has no room for a realm's backlog must not go on serving a body that the backlog redacts.

Promise: AUTH-10, AUTH-6. The member's own station has filled the budget until it refuses content, at 90%. A partition
then lets the member miss 8 MiB of posts, a redaction and bob's removal. An error is also correct. The control
does not fill the budget.
"""

import os

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_comparison_case, wait_until
from harness.partitions import partitioned_nodes, start_peer_proxy

MARKER = "POSTED-BY-MISTAKE"
TIMEOUT_SECONDS = 60


def sign_filler(person, realm, count):
    return [person.sign_post(realm, realm.id, os.urandom(1 << 17)) for _ in range(count)]


def run_scenario():
    station = SigningOrganization("alpha", prepare_node=start_peer_proxy)
    member = SigningOrganization("beta", tables='[storage]\ndisk_budget = "32 MiB"\n', prepare_node=start_peer_proxy)
    alice, bob, (node,) = station.enrol_person("alice"), member.enrol_person("bob"), member.nodes
    realm, own_realm = alice.create_realm("project"), bob.create_realm("own")
    # A station sends no body to an organization without a member, so carol stays.
    for person in (bob, member.enrol_person("carol")):
        alice.add_member(realm, realm.id, person)
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, MARKER.encode())])
    # A mirror below a tenth of the budget would catch up beyond the limit of history.
    for _ in range(4):
        alice.commit_batch(sign_filler(alice, realm, 8))
    bob.wait_for_commit(realm, node)

    def is_full():
        is_refused = bob.submit_batch(sign_filler(bob, own_realm, 4))[-1]["status"] != "committed"
        usage = node.get_disk_usage()
        return is_refused and usage["governed_bytes"] + usage["mirror_bytes"] > 0.8 * usage["budget_bytes"]

    if not IS_CONTROL:
        wait_until(is_full, 2 * TIMEOUT_SECONDS, "the member's refusal of content", 0.1)
    partitioned_nodes.append(node)
    for _ in range(8):
        alice.commit_batch(sign_filler(alice, realm, 8))
    alice.commit_batch([alice.sign_redaction(post)])
    alice.commit_action(realm, realm.id, {"type": "member.remove", "member": bob.identity})
    partitioned_nodes.clear()

    def read_outcome():
        event = bob.fetch_json(f"/v1/realms/{realm.id}/events/{post['id']}")[1].get("event", {})
        is_stored = bool(find_files_with(node.data_directory / "mirror", MARKER))
        return {"is_served": event.get("body_status") == "available", "is_stored": is_stored}

    expected = {"is_served": False, "is_stored": False}
    wait_until(lambda: read_outcome() == expected, TIMEOUT_SECONDS, interval_seconds=1)
    return expected, read_outcome()


run_comparison_case(run_scenario)
