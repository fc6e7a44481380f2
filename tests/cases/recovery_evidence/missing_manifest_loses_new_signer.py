"""After the upgrade, a missing manifest of version 0.2.0 must not lose a new signer's commits, whose bundle was only there.

The signer is revoked, so no round archives the grant again. The operator runs no command between the upgrade and the loss.
With --control all manifests are intact.
"""

from harness import open_fixture, run_case, wait_until
from harness.scenarios.damaged_manifest import EXPECTED, list_manifests, recover_posts


def run_scenario():
    fixture = open_fixture("archived_revoked_signer_0_2_0")
    fixture.alpha.start_servers()
    wait_until(lambda: all(path.with_suffix(".manifest-copy").exists() for path in list_manifests()), 20)
    fixture.alpha.nodes[0].kill_server()
    return recover_posts(fixture)


run_case(run_scenario, EXPECTED)
