"""A recovered station must not confirm commits of a realm that an organization unknown to its backup has taken over.

B-3. The backup and the copy of `identity/` precede beta's admission. The two stations never run at the same time after
the loss, so neither can learn of the other. `--control` leaves out the transfer.
"""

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
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
    transfer_realm,
)


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    shutil.copytree(node.directory / "identity", "alpha-identity")
    (successor,) = create_organization("beta")
    invite_person("beta", "project", "alpha")
    if not IS_CONTROL:
        transfer_realm(realm, successor, "alpha")
    retry_cli("post", realm, "before the loss", "-c", "beta")

    node.kill_server()
    successor_post = run_cli("post", realm, "at beta", "-c", "beta", "--retry-timeout", "30s", check=False)
    successor.stop_server()
    shutil.rmtree(node.directory / "identity")
    os.rename("alpha-identity", node.directory / "identity")
    restore_backup(node, "alpha.backup")
    key_path = certify_key(node, "alpha")
    without_list = node.run_command("station", "recover", key_path, "--wait", 2, check=False)
    assert "sign-members" in without_list.stderr, summarize_result(without_list)
    with_list = run_recovery(node, key_path, "--wait", 2, check=False)
    assert "have reported: beta" in with_list.stderr, summarize_result(with_list)
    run_recovery(node, key_path, "--wait", 0, "--skip-unreachable")
    recovered_post = run_cli("post", realm, "at alpha", "-c", "alpha", "--retry-timeout", "60s", check=False)
    is_forked = successor_post.returncode == 0 and recovered_post.returncode == 0
    return (
        not is_forked,
        f"beta's post: {summarize_result(successor_post)}; alpha's post: {summarize_result(recovered_post)}",
    )


run_case(run_scenario, "at most one of the two stations confirms its post")
