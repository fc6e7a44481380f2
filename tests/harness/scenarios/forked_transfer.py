"""A recovery from a backup that precedes a transfer."""

import os
import shutil

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    invite_person,
    restore_backup,
    retry_cli,
    run_recovery,
    transfer_realm,
    wait_until,
)


def create_forked_transfer(transfer_count, post_count=1, is_member_unknown=False):
    """Return the realm and beta's node, which has reported after `post_count` posts at the recovered alpha.

    With `is_member_unknown`, the restored `identity/` precedes beta's admission, and the operator reopens the
    realm without a member list, so the recovery does not ask it.
    """
    (node,), (member,) = create_organization("alpha"), [None] if is_member_unknown else create_organization("beta")
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    if is_member_unknown:
        shutil.copytree(node.directory / "identity", "alpha-identity")
        (member,) = create_organization("beta")
    invite_person("beta", "project", "alpha")
    for target in [] if IS_CONTROL else [member, node][:transfer_count]:
        transfer_realm(realm, target, "alpha")
        for _ in range(post_count):
            retry_cli("post", realm, "after a transfer", "-c", "beta")
    retry_cli("post", realm, "lost", "-c", "beta")

    member.stop_server()
    if is_member_unknown:
        node.kill_server()
        shutil.rmtree(node.directory / "identity")
        os.rename("alpha-identity", node.directory / "identity")
    restore_backup(node, "alpha.backup")
    key_path, overrides = certify_key(node, "alpha"), ["--wait", 2, "--skip-unreachable", "--reopen-all"]
    if is_member_unknown:
        node.run_command("station", "recover", key_path, *overrides)
    else:
        run_recovery(node, key_path, *overrides)
    for _ in range(post_count):
        retry_cli("post", realm, "after the recovery", "-c", "alpha")
    member.start_server()
    if is_member_unknown:
        wait_until(lambda: len(node.get_operator_json("/directory")) == 2, 60, "beta's connection")
        run_recovery(node, key_path, "--wait", 0, check=False)
    wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60, "beta's report")
    return realm, member
