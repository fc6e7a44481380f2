"""A rolled-back station that has rotated its key must halt when its archive returns with a lost commit.

Promise: OPS-6 (a station that is behind signs nothing), B-3. The store is unmounted from the start until after the
rotation. The control does not rotate.
"""

from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    read_body_status,
    run_comparison_case,
    run_json,
    wait_for_manifest,
    wait_until,
)
from harness.scenarios.rotation_after_rollback import take_snapshot
from harness.scenarios.suspects_support import restore_block_snapshot


def run_scenario():
    alpha = Organization("alpha", 1, '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s"))
    (node,) = alpha.nodes
    realm = create_realm("project", "alpha")
    run_json("post", realm, "IN-THE-SNAPSHOT", "-c", "alpha")
    wait_for_manifest("IN-THE-SNAPSHOT")
    take_snapshot(node)
    event_id = run_json("post", realm, "CONFIRMED", "-c", "alpha")["event_id"]
    wait_for_manifest("CONFIRMED")
    node.stop_server()
    restore_block_snapshot("image", node.directory)
    Path("archive").rename("unmounted")
    node.restart_server()
    if not IS_CONTROL:
        alpha.rotate_station_key()
    Path("unmounted").rename("archive")
    is_halted = bool(wait_until(lambda: node.get_operator_json("/station/status")["is_halted"], 30))
    alpha.recover_station(check=False)
    return [True, "available"], [is_halted, read_body_status(realm, event_id, "alpha")]


run_comparison_case(run_scenario)
