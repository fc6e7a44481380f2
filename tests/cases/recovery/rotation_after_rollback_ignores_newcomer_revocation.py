"""A recovery must return a revocation of a retired key that only an organization admitted in the lost period holds.

Promise: OPS-6, AUTH-2. The rolled-back station does not know that organization when its recovery begins. The control
does not rotate.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    invite_person,
    retry_cli,
    run_cli,
    run_comparison_case,
    run_recovery,
    stop_servers,
)
from harness.scenarios.rotation_after_rollback import take_snapshot
from harness.scenarios.suspects_support import restore_block_snapshot


def run_scenario():
    alpha = Organization("alpha")
    (node,) = alpha.nodes
    realm = create_realm("project", "alpha")
    alpha.add_person("leaver")
    invite_person("leaver", realm, "alpha")
    take_snapshot(node)
    (partner,) = Organization("beta").nodes
    retry_cli("post", create_realm("other", "beta", "alpha"), "a shared realm", "-c", "alpha")
    retry_cli("grant", "revoke", "leaver", "--wait", "-c", "alpha-admin")
    stop_servers([node, partner])
    restore_block_snapshot("image", node.directory)
    node.restart_server()
    if not IS_CONTROL:
        alpha.rotate_station_key()
    key_path = alpha.certify_key()
    run_recovery(node, key_path, "--wait", 2, check=False)
    partner.restart_server()
    run_recovery(node, key_path)
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    result = run_cli("post", realm, "revoked", "-c", "leaver", "--retry-timeout", "10s", check=False)
    return "refused", "refused" if result.returncode else "committed"


run_comparison_case(run_scenario)
