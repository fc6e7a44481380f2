"""`doctor` must name a realm that waits for a commit which the node has read without storing it, and the remedy.

Promise: docs/reads.md, "`realmlog doctor` names the realms that wait". The node restarts while the station is down.
"""

from harness import run_case, wait_until
from harness.scenarios.full_member import TIMEOUT_SECONDS, FullMember


def run_scenario():
    scenario = FullMember()
    (node,) = scenario.member.nodes
    scenario.redact_marker()
    wait_until(lambda: not scenario.has_marker(node), TIMEOUT_SECONDS, "the erasure")
    scenario.station.stop_servers()
    node.restart_server()

    def has_finding():
        lines = node.run_command("doctor", check=False).stdout.splitlines()
        return any(scenario.realm.id in line and "accept-state" in line for line in lines)

    is_reported = wait_until(has_finding, TIMEOUT_SECONDS, interval_seconds=1)
    node.retry_command("station", "accept-state", scenario.realm.id)
    is_served = wait_until(lambda: scenario.bob.fetch_json(f"{scenario.path}/events")[0] == 200, TIMEOUT_SECONDS)
    return is_reported and is_served, f"{is_reported=}, {is_served=}"


run_case(run_scenario, "doctor names the realm and accept-state, which makes the realm readable")
