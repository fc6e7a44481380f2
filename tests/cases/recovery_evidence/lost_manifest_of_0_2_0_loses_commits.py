"""A recovery must keep the commits in intact objects if the only manifest with their signer's bundle is destroyed.

The archive is of 0.2.0, and the signer's credential file still exists. The control destroys no manifest.
"""

from harness import open_fixture, run_case
from harness.scenarios.damaged_manifest import EXPECTED, recover_posts

run_case(lambda: recover_posts(open_fixture("archived_new_signer_0_2_0")), EXPECTED)
