"""A recovery must name the commits of an interrupted upload that it cannot import, and take them from a member.

The upload has stored only its commits. One is the first post of beta, whose bundle the manifest would have had. The
control keeps the whole volume.
"""

import json

from harness import (
    IS_CONTROL,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    run_recovery,
    summarize_result,
    wait_for_head,
    wait_for_manifest,
    wait_until,
)


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,), (member,) = create_organization("alpha", tables=tables), create_organization("beta")
    realm = create_realm("project", "alpha")
    run_json("post", realm, "BEFORE-THE-BACKUP", "-c", "alpha")
    wait_for_manifest("BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    invite_person("beta", "project", "alpha")
    post = json.loads(retry_cli("post", realm, "OF-A-NEW-SIGNER", "-c", "beta", "--json").stdout)
    wait_for_head(realm, node, member)
    manifest = wait_for_manifest("OF-A-NEW-SIGNER")
    node.kill_server()
    member.stop_server()
    for path in [] if IS_CONTROL else list(manifest.parent.parent.glob("*/*")):
        if path.parent >= manifest.parent and path != manifest.with_suffix(".commits"):
            path.unlink()
    restore_backup(node, "alpha.backup")
    key_path = certify_key(node, "alpha")
    run_recovery(node, key_path, "--wait", 1, check=False)

    def read_reason():
        closed_realms = node.get_operator_json("/station/status")["closed_realms"]
        reason = closed_realms[0]["reason"] if closed_realms else ""
        return ("has not reported" if IS_CONTROL else f"lost commits through commit {post['commit_number']} ") in reason

    is_named = wait_until(read_reason, 60)
    member.start_server()
    recovery = run_recovery(node, key_path, check=False)
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    body_status = read_body_status(realm, post["event_id"], "alpha")
    return is_named and body_status == "available", (
        f"the closed realm has the expected reason: {is_named}; recover: {summarize_result(recovery)}; the post is {body_status}"
    )


run_case(run_scenario, "the realm waits for the archived commit, and beta returns it")
