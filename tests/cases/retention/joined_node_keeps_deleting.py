"""Once `message_retention` is removed from the node that set it, a node that joined it must delete no more messages.

`--control` keeps the setting, and expects both nodes to delete.
"""

import json

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    wait_until,
)

TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"
RETENTION_TABLE = f'{TABLE}message_retention = "5s"\n'


def run_scenario():
    def configure_first_node(node):
        node.write_configuration(RETENTION_TABLE if node.directory.name == "alpha0" else TABLE)

    nodes = create_organization("alpha", 3, prepare_node=configure_first_node)
    realm = create_realm("project", "alpha")

    def list_statuses(event_id):
        return [read_body_status(realm, event_id, "alpha", node) for node in nodes]

    first_id = run_json("post", realm, "under retention", "-c", "alpha")["event_id"]
    wait_until(lambda: list_statuses(first_id) == ["gone"] * 3, 60, "every node expires the first message")
    nodes[0].restart_server(RETENTION_TABLE if IS_CONTROL else TABLE)
    second_id = json.loads(retry_cli("post", realm, "after the change", "-c", "alpha", "--json").stdout)["event_id"]
    # Longer than the period, a checkpoint and two maintenance passes.
    wait_until(lambda: list_statuses(second_id) == ["gone"] * 3, 30)
    statuses = list_statuses(second_id)
    return statuses == ["gone" if IS_CONTROL else "available"] * 3, f"{statuses=}"


run_case(run_scenario, "every node follows the setting of the first")
