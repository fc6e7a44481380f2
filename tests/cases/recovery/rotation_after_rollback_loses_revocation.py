"""A recovery must return a revocation of a retired key that a partner has stored, and that a rollback has lost.

Promise: OPS-6, AUTH-2. The partner holds no lost commit. The control does not rotate.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, invite_person, retry_cli, run_cli, run_comparison_case
from harness.scenarios.rotation_after_rollback import take_snapshot
from harness.scenarios.suspects_support import restore_block_snapshot


def run_scenario():
    alpha, _ = Organization("alpha"), Organization("beta")
    (node,) = alpha.nodes
    realm = create_realm("project", "alpha", "beta")
    alpha.add_person("leaver")
    invite_person("leaver", realm, "alpha")
    take_snapshot(node)
    retry_cli("grant", "revoke", "leaver", "--wait", "-c", "alpha-admin")
    node.stop_server()
    restore_block_snapshot("image", node.directory)
    node.restart_server()
    if not IS_CONTROL:
        alpha.rotate_station_key()
    time.sleep(10)
    alpha.recover_station()
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    result = run_cli("post", realm, "revoked", "-c", "leaver", "--retry-timeout", "10s", check=False)
    return "refused", "refused" if result.returncode else "committed"


run_comparison_case(run_scenario)
