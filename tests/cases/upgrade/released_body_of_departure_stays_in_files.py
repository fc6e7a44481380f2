"""An owner must be able to erase from the files a text that 6391ee76 has admitted with a `member.leave`.

Promise: AUTH-10. In the control the member posts the text.
"""

from harness import BINARY, BINARY_6391EE76, IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until

MARKER = "ATTACHED-TEXT"


def run_scenario():
    alpha = SigningOrganization("alpha", tables="[storage]\ncheckpoint_interval_seconds = 1\n", binary=BINARY_6391EE76)
    owner, writer, (node,) = alpha.enrol_person("alice"), alpha.enrol_person("bob"), alpha.nodes
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, writer)
    action = {"type": "message.post" if IS_CONTROL else "member.leave"}
    (event,) = writer.commit_batch([writer.sign_event(realm, realm.id, action, MARKER.encode())])
    node.stop_server()
    node.binary = BINARY
    node.start_server()
    node.wait_until_ready(60)
    redaction = owner.sign_redaction(event)
    wait_until(lambda: owner.submit_batch([redaction])[0]["status"] != "unknown", 40, "the redaction's outcome")
    list_paths = lambda: find_files_with(node.data_directory, MARKER)
    return wait_until(lambda: not list_paths(), 30, interval_seconds=1), f"the files with the text: {list_paths()}"


run_case(run_scenario, "the node's files lack the text")
