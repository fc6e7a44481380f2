"""A missing manifest of version 0.2.0 loses all commits of a new signer, whose bundle the station had only there.

With --control all manifests are intact.
"""

import os

from harness import run_case
from harness.scenarios.damaged_manifest import EXPECTED, recover_posts

run_case(lambda: recover_posts(os.environ["REALMLOG_RELEASED_BINARY"], has_new_signer=True), EXPECTED)
