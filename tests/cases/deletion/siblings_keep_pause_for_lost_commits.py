"""A member whose nodes all have room and store the station's head must serve the realm, although it was paused earlier.

Promise: B-8, CORE-10. A recovery loses the commit that the nodes had no room for. They then get room, one restart at a
time. The control has no recovery.
"""

from harness import IS_CONTROL, run_comparison_case, wait_until
from harness.scenarios.full_member import TIMEOUT_SECONDS, FullMember

ANNOUNCEMENT_TIMEOUT_SECONDS = 6


def run_scenario():
    scenario = FullMember(3)
    alice, bob, realm, nodes = scenario.alice, scenario.bob, scenario.realm, scenario.member.nodes
    scenario.station.nodes[0].run_command("station", "backup", "alpha.backup")
    alice.commit_batch([alice.sign_post(realm, realm.id, b"missed post")])
    wait_until(lambda: all(map(scenario.is_paused, nodes)), TIMEOUT_SECONDS, "the pause")
    if not IS_CONTROL:
        scenario.station.restore_backup("alpha.backup")
        scenario.station.recover_station()

    follower, *other_nodes = sorted(nodes, key=lambda node: node.is_leader())
    follower.restart_server("")
    is_paused_by_leader = lambda: "the leader" in str(bob.fetch_json(f"{scenario.path}/events", node=follower)[1])
    wait_until(is_paused_by_leader, ANNOUNCEMENT_TIMEOUT_SECONDS)
    for node in other_nodes:
        node.restart_server("")
    read_statuses = lambda: [bob.fetch_json(f"{scenario.path}/events", node=node)[0] for node in nodes]
    wait_until(lambda: read_statuses() == [200] * 3, 30)
    return [200] * 3, read_statuses()


run_comparison_case(run_scenario)
