"""A manifest with a damaged signature loses all commits of a new signer, although its copy of the bundle is intact.

With --control all manifests are intact.
"""

import os

from harness import run_case
from harness.scenarios.damaged_manifest import EXPECTED, recover_posts


def damage_signature(path):
    path.write_bytes(bytes(32) + path.read_bytes()[32:])


run_case(
    lambda: recover_posts(
        os.environ["REALMLOG_RELEASED_BINARY"], has_new_signer=True, damage_manifest=damage_signature
    ),
    EXPECTED,
)
