"""Two organizations of three nodes upgrade one node at a time from 0.3.0, while both write.

After each step a revocation must hold, and a realm must move to the other station. While a node of 0.3.0 runs, that
transfer may instead get `upgrade_required`, and the realm must go on. A node of each version must serve what it has got
in a snapshot of the other. In the end every node has every confirmed post, once and in order. The control upgrades no
node.
"""

from harness import BINARY_0_3_0, run_case
from harness.scenarios.rolling_upgrade import EXPECTED, run_rolling_upgrade

run_case(lambda: run_rolling_upgrade(BINARY_0_3_0), EXPECTED)
