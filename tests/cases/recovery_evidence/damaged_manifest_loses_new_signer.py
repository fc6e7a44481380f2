"""A manifest with a damaged signature loses all commits of a new signer, although its copy of the bundle is intact.

With --control all manifests are intact.
"""

from harness import open_fixture, run_case
from harness.scenarios.damaged_manifest import EXPECTED, recover_posts


def damage_signature(path):
    path.write_bytes(bytes(32) + path.read_bytes()[32:])


run_case(
    lambda: recover_posts(open_fixture("archived_new_signer_0_2_0"), damage_manifest=damage_signature),
    EXPECTED,
)
