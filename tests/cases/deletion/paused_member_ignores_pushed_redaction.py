"""A member whose quota has paused a realm must carry out a redaction that the station only pushes.

Promise: AUTH-10. Only the member's leader has a `max_bytes_per_station`, which another realm exceeds. The redaction is
the realm's last commit, and no list of heads names it. The control sets no quota.
"""

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until

MARKER = "POSTED-BY-MISTAKE"


def set_quota(node):
    if node.name == "beta0" and not IS_CONTROL:
        node.write_configuration("[federation.mirror_policy]\nmax_bytes_per_station = 1000000\n")


def run_scenario():
    station, member = SigningOrganization("alpha"), SigningOrganization("beta", 2, prepare_node=set_quota)
    alice, bob = station.enrol_person("alice"), member.enrol_person("bob")
    realms = realm, busy_realm = alice.create_realm("project"), alice.create_realm("busy")
    for item in realms:
        alice.add_member(item, item.id, bob)
    (post,) = alice.commit_batch([alice.sign_post(realm, realm.id, MARKER.encode())])
    for item in realms:
        bob.wait_for_commit(item, member.nodes[1])

    def is_quota_exceeded():
        alice.commit_batch([alice.sign_post(busy_realm, busy_realm.id, bytes(200_000))])
        return bob.fetch_json(f"/v1/realms/{realm.id}/head")[0] == 403

    def list_violations():
        path = f"/v1/realms/{realm.id}/events/{post['id']}"
        is_served = lambda node: "'available'" in str(bob.fetch_json(path, node=node)[1])
        return [f"{node.name} serves the text" for node in member.nodes if is_served(node)] + [
            f"{node.name} stores it" for node in member.nodes if find_files_with(node.data_directory / "mirror", MARKER)
        ]

    if not IS_CONTROL:
        wait_until(is_quota_exceeded, 60, "the leader's refusal", 0.2)
    alice.commit_batch([alice.sign_redaction(post)])
    return wait_until(lambda: not list_violations(), 90, interval_seconds=1), f"violations: {list_violations()}"


run_case(run_scenario, "within 90 s no node of the member serves or stores the text")
