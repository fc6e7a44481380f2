"""One flipped bit in a manifest loses its volume's commits, and those of all later intact volumes of the realm.

archive.md ("A damaged manifest costs its grants"). The station key is rotated after the backup. With
`--earlier-recovery`, a recovery that lost nothing precedes the backup. `--control` has neither, and the same damage.
"""

import sys

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    summarize_result,
)
from harness.scenarios.manifest_damage import archive_post, create_tables, damage_manifest_and_copy

HAS_EARLIER_RECOVERY = "--earlier-recovery" in sys.argv


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    realm = create_realm("project", "alpha")
    archive_post(realm, "BEFORE-THE-BACKUP")
    if HAS_EARLIER_RECOVERY and not IS_CONTROL:
        node.run_command("station", "backup", "earlier.backup")
        restore_backup(node, "earlier.backup")
        recover_station(node, "alpha")
        archive_post(realm, "AFTER-THE-RECOVERY")
    node.run_command("station", "backup", "alpha.backup")
    if not HAS_EARLIER_RECOVERY and not IS_CONTROL:
        node.run_command("station", "install-key", certify_key(node, "alpha"))
    posts = [archive_post(realm, f"LATER-POST-{index}") for index in range(3)]

    node.kill_server()
    damage_manifest_and_copy(posts[0][1])
    (node.directory / "identity/heads.log").unlink(missing_ok=True)
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    statuses = [read_body_status(realm, receipt["event_id"], "alpha") for receipt, _ in posts]
    page = run_cli("events", realm, "--after", posts[0][0]["cursor"], check=False)
    return set(statuses) == {
        "available"
    } and page.returncode == 0, f"{statuses}; {page.stderr=}; recover: {summarize_result(recovery)}"


run_case(run_scenario, "the three posts, whose commits and bodies are intact, are available under their cursors")
