"""Two organizations of three nodes upgrade one node at a time from 6391ee76, while both write.

After each step a revocation must hold, and a realm must move to the other station. A node of each version must serve
what it has got in a snapshot of the other. In the end every node has every confirmed post, once and in order. The
control upgrades no node.
"""

from harness import BINARY_6391EE76, run_case
from harness.scenarios.rolling_upgrade import EXPECTED, run_rolling_upgrade

run_case(lambda: run_rolling_upgrade(BINARY_6391EE76), EXPECTED)
