"""A recovery must return the commits of a retired key from a newcomer that was admitted just after renames.

Promise: OPS-6. Each rename dates the next admission about 1 s later, so RENAME_COUNT of them put it after the rotation
unless the machine is very slow. The rolled-back station does not know the newcomer. The control does not rotate.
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

RENAME_COUNT = 200


def run_scenario():
    (node,) = create_organization("alpha")
    realm = create_realm("project", "alpha")
    take_snapshot(node)
    for name in ["renamed", "alpha"] * (RENAME_COUNT // 2):
        run_cli("consortium", "admit", "alpha-keys/membership-request.json", "--name", name)
    (member,) = create_organization("beta")
    retry_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
    event_id = lose_post(node, member, realm)
    key_path = certify_key(node, "alpha")
    run_recovery(node, key_path, "--wait", 2, check=False)
    member.restart_server()
    run_recovery(node, key_path)
    return "available", read_body_status(realm, event_id, "alpha")


run_comparison_case(run_scenario)
