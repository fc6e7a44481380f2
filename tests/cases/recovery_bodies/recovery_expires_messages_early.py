"""Without an archive, a recovery must not remove a message before a whole period of retention has passed.

Retention is turned on after the backup. `--control` restarts the station in place of the recovery.
"""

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
)

RETENTION_SECONDS = 40
STORAGE_TABLE = f'[storage]\ncheckpoint_interval_seconds = 1\nmessage_retention = "{RETENTION_SECONDS}s"\n'


def run_scenario():
    (node,) = create_organization("alpha")
    create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", realm, "an old message", "-c", "alpha")["event_id"]
    time.sleep(RETENTION_SECONDS)

    start_time = time.monotonic()
    node.restart_server(STORAGE_TABLE)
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


run_case(run_scenario, "the station serves the message until message_retention after the start of retention")
