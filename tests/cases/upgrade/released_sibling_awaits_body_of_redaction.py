"""A node of 6391ee76 serves a realm's events after a sibling's snapshot in which the body of a redaction is erased.

Promise: the rolling upgrade of docs/operations.md. In the control the redaction has no body.
"""

import shutil

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    SigningOrganization,
    add_context,
    find_files_with,
    run_comparison_case,
    wait_until,
)
from harness.scenarios.rolling_upgrade import catch_up_by_snapshot

MARKER = "REDACTED-TEXT"


def run_scenario():
    alpha = SigningOrganization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 1\n", binary=BINARY_6391EE76)
    owner = alpha.enrol_person("alice")
    shutil.copy(owner.path, "alpha.json")
    add_context("alpha", alpha.nodes)
    realm = owner.create_realm()
    *upgraded_nodes, released_node = alpha.nodes
    for node in upgraded_nodes:
        node.binary = BINARY
        node.restart_server()
    (post,) = owner.commit_batch([owner.sign_post(realm, realm.id, MARKER.encode())])
    list_paths = lambda node: find_files_with(node.data_directory / "governed", MARKER)
    wait_until(lambda: all(map(list_paths, upgraded_nodes)), 90, "the post in the ledgers")
    owner.commit_action(realm, realm.id, owner.sign_redaction(post)["action"], None if IS_CONTROL else b"a reason")
    wait_until(lambda: not any(map(list_paths, upgraded_nodes)), 90, "the erasure of the post")
    assert not catch_up_by_snapshot(alpha, released_node, realm.id)

    after = f"{post['commit']}.{post['index']}"
    status, page = owner.fetch_json(f"/v1/realms/{realm.id}/events", node=released_node, after=after)
    return (200, None), (status, page.get("detail"))


run_comparison_case(run_scenario)
