"""After a change of the station key, one damaged manifest costs the intact commits of its volume.

`--control` damages the same manifest, and keeps the key.
"""

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
)
from harness.scenarios.manifest_damage import archive_post, create_tables, damage_manifest_and_copy


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    realm = create_realm("project", "alpha")
    archive_post(realm, "BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        node.run_command("station", "install-key", certify_key(node, "alpha"))
    # An intact manifest holds all the evidence that the next post needs.
    archive_post(realm, "IN-AN-EARLIER-VOLUME")
    receipt, manifest_path = archive_post(realm, "IN-THE-DAMAGED-VOLUME")
    archive_post(create_realm("other", "alpha"), "IN-A-LATER-VOLUME")

    node.kill_server()
    damage_manifest_and_copy(manifest_path)
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    body_status = read_body_status(realm, receipt["event_id"], "alpha")
    page = run_cli("events", realm, "--after", receipt["cursor"], check=False)
    return (
        body_status == "available" and page.returncode == 0,
        f"{body_status=}; {page.stderr=}; recover: {summarize_result(recovery)}",
    )


run_case(run_scenario, "the post in the volume of the damaged manifest is available, and its cursor is valid")
