"""A redaction must commit while the leader reaches only a full follower, which also reaches the third node.

Promise: a majority commits erasures on a full disk. In the control the third node is down, so neither reaches it.
"""

from harness import IS_CONTROL, run_case
from harness.scenarios.contracts_support import cut_links
from harness.scenarios.full_follower import FullFollower


def run_scenario():
    station = FullFollower()
    if IS_CONTROL:
        station.sibling.kill_server()
    else:
        cut_links.append((station.leader, station.sibling))
    has_committed = station.try_redaction()
    return has_committed, f"{has_committed=}"


run_case(run_scenario, "the redaction commits within 30 s")
