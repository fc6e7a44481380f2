#!/usr/bin/env python3
"""A missing manifest loses the later commits of a private realm, although a partner has the evidence that they need.

With --control all manifests are intact.
"""

from harness.scenarios.damaged_manifest import EXPECTED, recover_posts
from harness.variants.archive import *

run_case(lambda: recover_posts(os.environ["REALMLOG_RELEASED_BINARY"], has_partner=True), EXPECTED)
