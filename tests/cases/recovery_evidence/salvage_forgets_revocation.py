"""A recovery salvages commits that name a revocation, but the revoked key works again.

B-5, AUTH-2, OPS-6. The newest manifest has one flipped bit, and the machine is new (no `heads.log`).
`--control` damages no manifest.
"""

import time

from harness import (
    IS_CONTROL,
    add_person,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)
from harness.scenarios.manifest_damage import archive_post, create_tables, damage_manifest_and_copy, list_manifests


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    add_person("second", "alpha", [node])
    realm = create_realm("project", "alpha", "second")
    archive_post(realm, "BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    # One round then archives both the revocation and the post.
    node.restart_server("")
    old_manifests = list_manifests()
    grant = run_json("whoami", "-c", "second")["grant_id"]
    run_cli("grant", "revoke", grant, "--credential", "alpha-admin.json", "--endpoint", node.url)
    post_id = run_json("post", realm, "AFTER-THE-REVOCATION", "-c", "alpha")["event_id"]
    time.sleep(1.5)
    node.restart_server(create_tables())
    (path,) = wait_until(lambda: find_files_with("archive", "AFTER-THE-REVOCATION"), 60, "the post is archived")
    wait_until(path.with_suffix(".manifest").exists, 60, "the volume is complete")

    node.kill_server()
    new_manifests = list_manifests() - old_manifests
    for path in [] if IS_CONTROL else new_manifests:
        damage_manifest_and_copy(path)
    (node.directory / "identity/heads.log").unlink(missing_ok=True)
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    status = read_body_status(realm, post_id, "alpha")
    owner_post = run_cli("post", realm, "by the owner", "-c", "alpha", "--retry-timeout", "10s", check=False)
    revoked_post = run_cli("post", realm, "by a revoked key", "-c", "second", "--retry-timeout", "10s", check=False)
    revoked_read = run_cli("events", realm, "-c", "second", check=False)
    is_revoked = revoked_post.returncode == revoked_read.returncode == 3
    return owner_post.returncode == 0 and (status != "available" or is_revoked), (
        f"{len(new_manifests)} new manifests; the post after the revocation is {status}; "
        f"the owner's post: {summarize_result(owner_post)}; the revoked key's post: {summarize_result(revoked_post)}; "
        f"its read: status {revoked_read.returncode}; recover: {summarize_result(recovery)}"
    )


run_case(run_scenario, "the realm takes posts, and the key is revoked if a commit that names its revocation is back")
