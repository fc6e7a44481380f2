"""Retention is turned off and on again after the backup. A recovery counts from its first start, and deletes early.

Promise: OPS-6. The archive, which has the changes, is unavailable at first. The control takes the backup after the changes.
"""

import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    read_body_status,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    run_recovery,
    wait_for_manifest,
    wait_until,
)

RETENTION_SECONDS = 120


def run_scenario():
    table = create_archive_table("archive", "1s") + '[storage]\nmin_local_history = "1s"\n'
    retention_table = f'{table}message_retention = "{RETENTION_SECONDS}s"\n'
    (node,) = create_organization("alpha", tables=retention_table)
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, "an old message", "-c", "alpha")["event_id"]
    node.run_command("station", "backup", "early.backup")
    node.restart_server(table)
    time.sleep(RETENTION_SECONDS + 10)
    start_time = time.monotonic()
    node.restart_server(retention_table)
    retry_cli("post", realm, "AFTER-THE-CHANGES", "-c", "alpha")
    wait_for_manifest("AFTER-THE-CHANGES")
    node.run_command("station", "backup", "late.backup")
    restore_backup(node, "late.backup" if IS_CONTROL else "early.backup")
    # The copy of `identity/` is older than the changes.
    node.stop_server()
    (node.directory / "identity/retention.bin").unlink(missing_ok=True)
    node.start_server()
    key_path = certify_key(node, "alpha")
    Path("archive").rename("unmounted")
    run_recovery(node, key_path, "--wait", 25, check=False)
    Path("unmounted").rename("archive")
    run_recovery(node, key_path)
    is_gone = wait_until(lambda: read_body_status(realm, event_id, "alpha") != "available", 3)
    assert time.monotonic() - start_time < RETENTION_SECONDS
    return not is_gone, f"the message is gone: {is_gone}"


run_case(run_scenario, "the message stays for a whole period after retention was last turned on")
