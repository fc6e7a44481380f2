#!/usr/bin/env python3
"""A missing manifest of version 0.2.0 loses all commits of a new signer, whose bundle the station had only there.

With --control all manifests are intact.
"""

from harness.scenarios.damaged_manifest import EXPECTED, recover_posts
from harness.variants.archive import *

run_case(lambda: recover_posts(os.environ["REALMLOG_RELEASED_BINARY"], has_new_signer=True), EXPECTED)
