"""A member that was down during the station's last commits gets them from another member, and accepts the successor."""

import signal

from harness import run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, read_origin


def run_scenario():
    project = Project()
    project.wait_for_members()
    project.gamma.stop_servers()
    run_cli("record", "put", "project", "price", "10", "-c", "alpha")
    project.wait_for_members(project.beta)
    project.alpha.stop_servers(signal.SIGKILL)
    successor = run_json("realm", "continue", "project", "-c", "beta")["realm"]
    project.gamma.start_servers()
    for realm in (successor, project.realm):
        wait_for_head(realm, project.beta.nodes[0], *project.gamma.nodes)
    run_cli("realm", "accept", successor, "-c", "gamma")
    return ("beta", "verified", "alpha"), read_origin("project", "price", "gamma")


run_comparison_case(run_scenario)
