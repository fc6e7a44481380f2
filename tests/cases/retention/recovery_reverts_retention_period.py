"""A recovery on a joined node returns to the backup's shorter retention, and deletes messages that have not expired.

Promise: OPS-6. The node that sets `message_retention` is lost, and there is no archive. The control takes the backup
after the change.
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
    wait_until,
)

TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"


def run_scenario():
    def configure_first_node(node):
        node.write_configuration(TABLE + ('message_retention = "5s"\n' if node.name == "alpha0" else ""))

    first, *joined_nodes = create_organization("alpha", 3, prepare_node=configure_first_node)
    create_organization("beta")
    realm, node = create_realm("project", "alpha", "beta"), joined_nodes[0]
    node.run_command("station", "backup", "early.backup")
    first.restart_server(f'{TABLE}message_retention = "1h"\n')
    retry_cli("post", realm, "after the change", "-c", "alpha")
    event_id = run_json("post", realm, "kept for an hour", "-c", "alpha")["event_id"]
    time.sleep(8)
    assert read_body_status(realm, event_id, "alpha", node) == "available"
    node.run_command("station", "backup", "late.backup")
    for lost_node in (first, joined_nodes[1]):
        lost_node.kill_server()
    restore_backup(node, "late.backup" if IS_CONTROL else "early.backup")
    for index in (0, 2):
        node.retry_command("node", "remove", index)
    recover_station(node, "alpha")
    is_gone = wait_until(lambda: read_body_status(realm, event_id, "alpha", node) != "available", 8)
    return not is_gone, f"the message is gone: {is_gone}"


run_case(run_scenario, "the message stays available")
