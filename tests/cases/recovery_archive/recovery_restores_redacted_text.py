"""A recovery must not serve a text whose redaction is younger than `min_local_history`, if the station has an archive.

The realm has no member in another organization, and the backup has the text. `--control` backs up after the redaction.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
)


def run_scenario():
    (node,) = create_organization("alpha", tables=create_archive_table("archive", "10m"))
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, "REDACTED-TEXT", "-c", "alpha")["event_id"]
    node.run_command("station", "backup", "before.backup")
    run_cli("message", "redact", realm, event_id, "-c", "alpha")
    node.run_command("station", "backup", "after.backup")
    # The limit that docs/recovery.md states, and the time of one round.
    time.sleep(20)

    restore_backup(node, "after.backup" if IS_CONTROL else "before.backup")
    recover_station(node, "alpha")
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "redacted", f"the redacted post: {body_status}"


run_case(run_scenario, "the post reads as `redacted` after the recovery")
