"""An owner must be able to erase from the files a text that a writer has attached to a `message.redact`.

Promise: AUTH-10. Refusing the writer's event is also correct. In the control the writer posts the text.
"""

from harness import IS_CONTROL, SigningOrganization, find_files_with, run_case, wait_until

MARKER = "ATTACHED-TEXT"


def run_scenario():
    alpha = SigningOrganization("alpha", tables="[storage]\ncheckpoint_interval_seconds = 1\n")
    owner, writer, (node,) = alpha.enrol_person("alice"), alpha.enrol_person("bob"), alpha.nodes
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, writer)
    (post,) = writer.commit_batch([writer.sign_post(realm, realm.id, b"a post")])
    action = {"type": "message.post"} if IS_CONTROL else writer.sign_redaction(post)["action"]
    event = writer.sign_event(realm, realm.id, action, MARKER.encode())
    wait_until(lambda: writer.submit_batch([event])[0]["status"] != "unknown", 40, "the event's outcome")
    redaction = owner.sign_redaction(event)
    wait_until(lambda: owner.submit_batch([redaction])[0]["status"] != "unknown", 40, "the redaction's outcome")
    node.restart_server()
    list_paths = lambda: find_files_with(node.data_directory, MARKER)
    return wait_until(lambda: not list_paths(), 20, interval_seconds=1), f"the files with the text: {list_paths()}"


run_case(run_scenario, "the node's files lack the text")
