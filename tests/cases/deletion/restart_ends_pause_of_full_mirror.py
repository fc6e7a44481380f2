"""A node without room that has read a removal must not serve the removed person after its own restart.

Promise: AUTH-6, AUTH-10. The station is down by then, and no client has read a head in the pause. The control does not
restart the node.
"""

from harness import IS_CONTROL, run_case, wait_until
from harness.scenarios.full_member import TIMEOUT_SECONDS, FullMember


def run_scenario():
    scenario = FullMember()
    (node,) = scenario.member.nodes
    scenario.remove_member(scenario.carol)
    scenario.redact_marker()
    wait_until(lambda: not scenario.has_marker(node), TIMEOUT_SECONDS, "the erasure")
    scenario.station.stop_servers()
    if not IS_CONTROL:
        node.restart_server()
    read_status = lambda: scenario.carol.fetch_json(f"{scenario.path}/events")[0]
    wait_until(lambda: read_status() == 200 or scenario.is_paused(node), TIMEOUT_SECONDS, "the node's answer")
    status = read_status()
    return status != 200, f"the removed person's read has status {status}"


run_case(run_scenario, "the removed person reads no event")
