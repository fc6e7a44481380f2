"""A station whose key a reachable partner knows to be retired must confirm no commit.

Promise: B-3, OPS-6. The station has no archive. It is rolled back from a block-level snapshot, over a key rotation and
a post that the partner holds, so the partner refuses its sessions. A recovery must then return the post. The control
rolls nothing back.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_organization,
    create_realm,
    read_body_status,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_head,
    wait_until,
)
from harness.scenarios.rotation_after_rollback import take_snapshot
from harness.scenarios.suspects_support import restore_block_snapshot


def run_scenario():
    alpha, (partner,) = Organization("alpha"), create_organization("beta")
    realm, (node,) = create_realm("project", "alpha", "beta"), alpha.nodes
    take_snapshot(node)
    alpha.rotate_station_key()
    event_id = run_json("post", realm, "confirmed", "-c", "alpha")["event_id"]
    wait_for_head(realm, node, partner)
    node.stop_server()
    if not IS_CONTROL:
        restore_block_snapshot("image", node.directory)
    node.start_server()
    node.wait_until_listening()

    def is_retirement_reported():
        status = node.try_get_operator_json("/station/status") or {}
        return "retired" in (status.get("signing_blocked_reason") or "")

    wait_until(lambda: node.is_ready() if IS_CONTROL else is_retirement_reported(), 30)
    result = run_cli("post", realm, "later", "-c", "alpha", "--retry-timeout", "5s", check=False)
    if result.returncode:
        alpha.recover_station()
    actual = {"is_confirmed": result.returncode == 0, "post": read_body_status(realm, event_id, "alpha")}
    return {"is_confirmed": IS_CONTROL, "post": "available"}, actual


run_comparison_case(run_scenario)
