"""A key rotation at a rolled-back station must not make commits unrecoverable that a later member holds.

Promise: OPS-6, REC-1, B-3. As `key_rotation_after_rollback_loses_commits`, but beta joins its first realm of alpha after
the block snapshot, so the rolled-back station does not know it as a partner. The control does not rotate.
"""

import shutil

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    recover_station,
    retry_cli,
    run_case,
    run_json,
    stop_servers,
    summarize_result,
    wait_for_head,
)
from harness.scenarios.suspects_support import restore_block_snapshot


def run_scenario():
    (node,), (member,) = create_organization("alpha"), create_organization("beta")
    node.run_command("consortium", "update", "consortium.json")
    realm = create_realm("project", "alpha")
    node.stop_server()
    shutil.copytree(node.directory, "image")
    node.restart_server()
    invite_person("beta", "project", "alpha")
    post = run_json("post", realm, "confirmed", "-c", "alpha")
    wait_for_head(realm, node, member)
    stop_servers([node, member])
    restore_block_snapshot("image", node.directory)
    node.restart_server()
    if not IS_CONTROL:
        node.run_command("station", "install-key", certify_key(node, "alpha"))
    member.restart_server()
    recovery = recover_station(node, "alpha", check=False)
    body_status = read_body_status(realm, post["event_id"], "alpha")
    next_post = retry_cli("post", realm, "after the recovery", "-c", "alpha")
    return body_status == "available", (
        f"recover: {summarize_result(recovery)}; the post at {post['cursor']} is {body_status}; "
        f"the next post: {summarize_result(next_post)}"
    )


run_case(run_scenario, "the recovery returns the post that the member holds")
