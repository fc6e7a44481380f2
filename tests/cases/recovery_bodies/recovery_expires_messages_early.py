"""Without an archive, a recovery removes a message that the station has held for a fraction of its retention.

OPS-6; storage.md, Retention (age counts from the first checkpoint that holds the body, or from when retention was
turned on). The realm is transferred to the station after the backup. With `--late-retention`, it is the station's own,
and retention is turned on after the backup. `--control` restarts the station in place of the recovery.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
)

RETENTION_SECONDS = 40
STORAGE_TABLE = f'[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "{RETENTION_SECONDS}s"\n'
HAS_LATE_RETENTION = "--late-retention" in sys.argv


def run_scenario():
    (node,) = create_organization("alpha", tables="" if HAS_LATE_RETENTION else STORAGE_TABLE)
    create_organization("beta")
    realm = create_realm("project", *(["alpha", "beta"] if HAS_LATE_RETENTION else ["beta", "alpha"]))
    node.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", realm, "an old message", "-c", "alpha")["event_id"]
    time.sleep(RETENTION_SECONDS)

    start_time = time.monotonic()
    if HAS_LATE_RETENTION:
        node.restart_server(STORAGE_TABLE)
    else:
        transfer_realm(realm, node, "beta")
    retry_cli("post", realm, "a new message", "-c", "alpha")
    assert read_body_status(realm, post_id, "alpha") == "available"
    if IS_CONTROL:
        node.restart_server()
        time.sleep(12)
    else:
        restore_backup(node, "alpha.backup")
        recover_station(node, "alpha")
    statuses = {name: read_body_status(realm, post_id, name) for name in ("alpha", "beta")}
    age_seconds = time.monotonic() - start_time
    assert age_seconds < RETENTION_SECONDS
    return statuses["alpha"] == "available", f"{statuses} after {age_seconds:.0f} s of {RETENTION_SECONDS} s"


run_case(run_scenario, "the station serves the message until it has held it for message_retention")
