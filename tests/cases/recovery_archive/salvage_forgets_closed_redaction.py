"""One flipped bit in a manifest's signature undoes a redaction in a closed realm.

OPS-17: erased bodies stay erased. archive.md says that a damaged manifest costs its grants. `--control` damages none.
"""

from harness import (
    IS_CONTROL,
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
from harness.scenarios.manifest_damage import archive_post, create_tables, flip_bit, list_manifests

MARKER = "REDACTED-AFTER-THE-BACKUP"


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    realm, other_realm = create_realm("project", "alpha"), create_realm("other", "alpha")
    post_id = run_json("post", realm, MARKER)["event_id"]
    run_cli("realm", "close", realm)
    archive_post(other_realm, "AFTER-THE-CLOSE")
    node.run_command("station", "backup", "alpha.backup")
    old_manifests = list_manifests()
    run_cli("message", "redact", realm, post_id)
    wait_until(lambda: not find_files_with("archive", MARKER), 40, "the archive erases the body")
    new_manifests = wait_until(lambda: list_manifests() - old_manifests, 5)
    for index in range(3):
        archive_post(other_realm, f"LATER-POST-{index}")

    node.kill_server()
    for path in [] if IS_CONTROL else new_manifests:
        flip_bit(path)
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "redacted", 12, interval_seconds=1)
    status = read_body_status(realm, post_id, "alpha")
    return status == "redacted", f"{status=}; {len(new_manifests)} manifests; recover: {summarize_result(recovery)}"


run_case(run_scenario, "body_status is redacted after the recovery")
