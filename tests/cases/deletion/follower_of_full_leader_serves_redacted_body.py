"""A follower whose leader has paused a realm gets no commit of it, and so must not go on serving a redacted message.

Promise: AUTH-10, AUTH-6. Only the member's leader has a `max_bytes_per_station`, which another realm exceeds. The owner
then redacts a message and removes the member's person. An error is also correct. The control sets no quota.
"""

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until

MARKER = "POSTED-BY-MISTAKE"


def set_quota(node):
    if node.name == "beta0" and not IS_CONTROL:
        node.write_configuration("[federation.mirror_policy]\nmax_bytes_per_station = 1000000\n")


def run_scenario():
    station, member = SigningOrganization("alpha"), SigningOrganization("beta", 2, prepare_node=set_quota)
    alice, bob, (leader, follower) = station.enrol_person("alice"), member.enrol_person("bob"), member.nodes
    realms = realm, busy_realm = alice.create_realm("project"), alice.create_realm("busy")
    for item in realms:
        alice.add_member(item, item.id, bob)
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, MARKER.encode())])
    for item in realms:
        bob.wait_for_commit(item, follower)

    def is_quota_exceeded():
        (result,) = alice.commit_batch([alice.sign_post(busy_realm, busy_realm.id, bytes(200_000))])
        return bob.fetch_json(f"/v1/realms/{busy_realm.id}/head", min_commit=result["commit"])[0] == 403

    if not IS_CONTROL:
        wait_until(is_quota_exceeded, 60, "the leader's refusal", 0.2)
    alice.commit_batch([alice.sign_redaction(post)])
    alice.commit_action(realm, realm.id, {"type": "member.remove", "member": bob.identity})
    read_status = lambda: bob.fetch_json(f"/v1/realms/{realm.id}/events/{post['id']}", node=follower)[0]
    has_copy = lambda: bool(find_files_with(follower.data_directory / "mirror", MARKER))
    is_erased = wait_until(lambda: read_status() != 200 and not has_copy(), 75, interval_seconds=1)
    return is_erased, (
        f"the follower answers the removed person with status {read_status()}; its files have the text: {has_copy()}; "
        f"the leader has changed: {not leader.is_leader()}"
    )


run_case(run_scenario, "within 75 s the follower neither serves the removed person nor stores the text")
