"""A member erases the body of a redaction too. A member of 6391ee76 that fetches the commit later does not wait for it.

Promise: AUTH-10. In the control the redaction has no body.
"""

from harness import BINARY_6391EE76, IS_CONTROL, SigningOrganization, find_files_with, run_comparison_case, wait_until

MARKER = "ATTACHED-TEXT"
TABLES = "[storage]\ncheckpoint_interval_seconds = 1\n"


def run_scenario():
    alpha, beta = (SigningOrganization(name, tables=TABLES) for name in ["alpha", "beta"])
    gamma = SigningOrganization("gamma", binary=BINARY_6391EE76)
    owner, member, late_member = alpha.enrol_person("alice"), beta.enrol_person("bob"), gamma.enrol_person("carol")
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, member)
    member.wait_for_commit(realm)
    (post,) = owner.commit_batch([owner.sign_post(realm, realm.id, b"a post")])
    owner.commit_action(realm, realm.id, owner.sign_redaction(post)["action"], None if IS_CONTROL else MARKER.encode())
    owner.add_member(realm, realm.id, late_member)

    def get_body_status(reader):
        (event,) = reader.list_events(realm, action="message.redact")
        return event["body_status"]

    for reader in [member, late_member]:
        reader.wait_for_commit(realm)
    wait_until(lambda: get_body_status(late_member) != "unavailable", 60, "the end of the released member's wait")
    nodes = [*alpha.nodes, *beta.nodes]
    list_paths = lambda: [path for node in nodes for path in find_files_with(node.data_directory, MARKER)]
    wait_until(lambda: not list_paths(), 90, interval_seconds=1)
    return ([], "none" if IS_CONTROL else "malformed"), (list_paths(), get_body_status(member))


run_comparison_case(run_scenario)
