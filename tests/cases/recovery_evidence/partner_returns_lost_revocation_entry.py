"""A missing manifest loses the later commits of a private realm, although a partner has the evidence that they need.

With --control all manifests are intact.
"""

import os

from harness import run_case
from harness.scenarios.damaged_manifest import EXPECTED, recover_posts

run_case(lambda: recover_posts(os.environ["REALMLOG_RELEASED_BINARY"], has_partner=True), EXPECTED)
