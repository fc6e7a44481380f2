"""A recovery under the key epoch of volumes whose manifests are all damaged asks for a later key, and loses no commit.

`--control` damages no manifest.
"""

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_recovery,
)
from harness.scenarios.manifest_damage import archive_post, create_tables, damage_manifest_and_copy, list_manifests


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    realm = create_realm("project", "alpha")
    archive_post(realm, "BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    old_manifests, key_path = list_manifests(), certify_key(node, "alpha")
    node.run_command("station", "install-key", key_path)
    receipt, _ = archive_post(realm, "UNDER-THE-NEW-KEY")

    node.kill_server()
    for path in [] if IS_CONTROL else list_manifests() - old_manifests:
        damage_manifest_and_copy(path)
    restore_backup(node, "alpha.backup")
    refusal = run_recovery(node, key_path, "--skip-archive", "--wait", 3, check=False)
    recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    status = read_body_status(realm, receipt["event_id"], "alpha")
    return "certify a later key" in refusal.stderr and status == "available", f"{status=}; {refusal.stderr=}"


run_case(run_scenario, "the first recovery asks for a later key, and the second one returns the post")
