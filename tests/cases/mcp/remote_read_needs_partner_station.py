"""A hosted agent must be able to read its organization's copy of a realm whose station is down.

Promise: successors.md: "a realm whose station is gone for good stays readable".
Trigger: the partner's only node is killed. The agent has written nothing, and its node has the realm's head. The
control kills no node.
"""

from harness import IS_CONTROL, Organization, retry_cli, run_cli, run_comparison_case, run_json
from harness.scenarios.access_support import HostedAgent, get_error_code
from harness.scenarios.reports_support import start_mcp_server


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    server, _ = start_mcp_server(alpha)
    realm = run_json("realm", "create", "project", "-c", "beta")["realm"]
    run_cli("record", "put", realm, "price", "100", "-c", "beta")
    retry_cli("invite", run_cli("whoami").stdout.splitlines()[0], realm, "-c", "beta")
    retry_cli("realm", "accept", realm)
    circle = f"{realm}/{realm}"
    agent = HostedAgent(server, circle)
    assert agent.call_tool("get", circle=circle, key="price")["record"]
    if not IS_CONTROL:
        beta.nodes[0].kill_server()
    assert run_cli("record", "get", realm, "price").stdout.strip() == "100"
    return None, get_error_code(agent.call_tool("get", circle=circle, key="price"))


run_comparison_case(run_scenario)
