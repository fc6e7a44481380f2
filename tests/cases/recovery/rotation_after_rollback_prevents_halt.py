"""A rolled-back station that has rotated its key must halt when a member returns with a lost commit.

Promise: OPS-6 (a station that is behind signs nothing). Its next commit would fork the realm. The control does not rotate.
"""

from harness import (
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    run_comparison_case,
    wait_until,
)
from harness.scenarios.rotation_after_rollback import lose_post, take_snapshot


def run_scenario():
    (node,), (member,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    take_snapshot(node)
    event_id = lose_post(node, member, realm)
    member.restart_server()
    is_halted = bool(wait_until(lambda: node.get_operator_json("/station/status")["is_halted"], 25))
    recover_station(node, "alpha")
    return [True, "available"], [is_halted, read_body_status(realm, event_id, "alpha")]


run_comparison_case(run_scenario)
