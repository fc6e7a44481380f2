"""The followers of a leader without room must not go on serving a redacted body once that leader is lost.

Promise: AUTH-10. The leader and the realm's station fail as soon as the leader has stopped serving the realm. The
control keeps both running.
"""

from harness import IS_CONTROL, find_leader, run_case, wait_until
from harness.scenarios.full_member import TIMEOUT_SECONDS, FullMember


def run_scenario():
    scenario = FullMember(3)
    leader = find_leader(scenario.member.nodes)
    followers = [node for node in scenario.member.nodes if node is not leader]
    scenario.redact_marker()
    wait_until(lambda: scenario.is_paused(leader), TIMEOUT_SECONDS, "the leader's pause", 0.05)
    for node in [] if IS_CONTROL else [*scenario.station.nodes, leader]:
        node.kill_server()
    is_paused = wait_until(lambda: all(map(scenario.is_paused, followers)), TIMEOUT_SECONDS)
    return is_paused, f"{is_paused=}"


run_case(run_scenario, "both followers stop serving the realm")
