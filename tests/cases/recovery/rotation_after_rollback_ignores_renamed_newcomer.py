"""A recovery must return the commits of a retired key from a newcomer that the consortium has renamed since the rotation.

Promise: OPS-6. The rolled-back station does not know that organization when it rotates its key. The control does not rotate.
"""

from harness import (
    certify_key,
    create_organization,
    create_realm,
    get_person_reference,
    read_body_status,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_recovery,
)
from harness.scenarios.rotation_after_rollback import lose_post, take_snapshot


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    take_snapshot(node)
    (member,) = create_organization("beta")
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    event_id = lose_post(node, member, realm)
    run_cli("consortium", "admit", "beta-keys/membership-request.json", "--name", "renamed")
    key_path = certify_key(node, "alpha")
    run_recovery(node, key_path, "--wait", 2, check=False)
    member.restart_server()
    run_recovery(node, key_path)
    return "available", read_body_status(realm, event_id, "alpha")


run_comparison_case(run_scenario)
