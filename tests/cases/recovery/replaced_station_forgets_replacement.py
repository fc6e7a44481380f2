"""Every node of a replaced station must refuse clients once its leader has proof, also after a restart without partners.

Promise: B-3, OPS-6. The partner is stopped while the nodes start again, so only their own state has the proof.
"""

import signal

from harness import (
    create_organization,
    create_realm,
    get_doctor_line,
    run_cli,
    run_comparison_case,
    start_servers,
    stop_servers,
    wait_until,
)
from harness.scenarios.replaced_station import recover_successor


def run_scenario():
    nodes, (partner,) = create_organization("alpha", 3), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    nodes[0].run_command("station", "backup", "alpha.backup")
    stop_servers(nodes, signal.SIGKILL)
    recover_successor(nodes).kill_server()
    is_retired = lambda node: "retired" in (get_doctor_line(node, "station") or "")
    start_servers(nodes)
    wait_until(lambda: any("replicated the retirement" in node.read_log() for node in nodes), 60)
    partner.kill_server()
    stop_servers(nodes, signal.SIGKILL)
    start_servers(nodes)
    is_known = bool(wait_until(lambda: all(map(is_retired, nodes)), 60, interval_seconds=1))
    options = "-c", "alpha", "--retry-timeout", "2s", "--endpoint"
    results = [run_cli("events", realm, *options, node.url, check=False) for node in nodes]
    results.append(run_cli("post", realm, "at the replaced station", *options, nodes[0].url, check=False))
    return (True, [False] * 4), (is_known, [result.returncode == 0 for result in results])


run_comparison_case(run_scenario)
