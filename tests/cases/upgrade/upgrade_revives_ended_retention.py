"""Retention that was turned off under 0.3.0 deletes messages after the upgrade.

Promise: OPS-6. The first node has lost its setting, and is upgraded first. The joined nodes must then stop deleting, and
a new setting must give old messages a whole period. The control runs this version from the start.
With `--no-ages`, no message is posted under retention, so no ledger shows it.
"""

import json
import sys
import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    retry_cli,
    run_comparison_case,
    run_json,
    wait_until,
)

TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"
RETENTION_SECONDS = 20
HAS_NO_AGES = "--no-ages" in sys.argv


def run_scenario():
    def configure_first_node(node):
        node.write_configuration(TABLE + ('message_retention = "3s"\n' if node.name == "alpha0" else ""))

    binary = BINARY if IS_CONTROL else BINARY_0_3_0
    nodes = create_organization("alpha", 3, prepare_node=configure_first_node, binary=binary)
    realm = create_realm("project", "alpha", binary=binary)
    if not HAS_NO_AGES:
        run_json("post", realm, "UNDER-RETENTION", "-c", "alpha")
        wait_until(lambda: find_files_with("alpha0/data/governed", "UNDER-RETENTION"), 30, "the stored message")
        wait_until(lambda: not find_files_with("alpha0/data/governed", "UNDER-RETENTION"), 60, "the first expiry")
    nodes[0].restart_server(TABLE)
    for node in nodes:
        node.binary = BINARY
        node.restart_server()
    event_id = json.loads(retry_cli("post", realm, "without retention", "-c", "alpha", "--json").stdout)["event_id"]

    def list_statuses():
        return [read_body_status(realm, event_id, "alpha", node) for node in nodes]

    time.sleep(RETENTION_SECONDS + 2)
    statuses, start_time = list_statuses(), time.monotonic()
    nodes[0].restart_server(f'{TABLE}message_retention = "{RETENTION_SECONDS}s"\n')
    time.sleep(4)
    statuses += list_statuses()
    assert time.monotonic() - start_time < RETENTION_SECONDS
    return ["available"] * 6, statuses


run_comparison_case(run_scenario)
