"""Without an archive, a recovery restores a message that had expired before the realm's transfer and before the backup.

AUTH-12. Both stations have the same `message_retention`. The new one never held the body, so it counts as missing and
not as expired, and a member without retention returns it. With `--control` the station is only restarted.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    invite_person,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

STORAGE_TABLE = '[storage]\nmessage_retention = "10s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    create_organization("former", tables=STORAGE_TABLE)
    (node,) = create_organization("alpha", tables=STORAGE_TABLE)
    create_organization("beta")
    realm = create_realm("project", "former", "beta")
    event_id = run_json("post", realm, "an expiring message", "-c", "former")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "former") == "gone", 100, "the expiry", 1)
    invite_person("alpha", "project", "former")
    transfer_realm(realm, node, "former")
    retry_cli("post", realm, "at the new station", "-c", "alpha")
    assert [read_body_status(realm, event_id, name) for name in ("alpha", "beta")] == ["gone", "available"]
    node.run_command("station", "backup", "alpha.backup")
    if IS_CONTROL:
        node.restart_server()
    else:
        restore_backup(node, "alpha.backup")
        recover_station(node, "alpha")
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "gone", f"{body_status=} for a member who joined after the expiry"


run_case(run_scenario, "the expired message stays gone")
