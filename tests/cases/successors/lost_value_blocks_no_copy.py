"""The owner's node has the commit of a put whose body is lost with the station. The rest of the circle is copied."""

import signal

from harness import run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code, read_values


def run_scenario():
    project = Project()
    run_cli("circle", "create", "project/orders", "-c", "beta")
    run_cli("invite", project.alpha.person_reference, "project/orders", "-c", "beta")
    run_cli("record", "put", "project/orders", "kept", "1", "-c", "alpha")
    project.wait_for_members()
    project.beta.stop_servers()
    run_cli("record", "put", "project/orders", "lost", "2", "-c", "alpha")
    project.wait_for_members(project.gamma)
    project.alpha.stop_servers(signal.SIGKILL)
    project.beta.start_servers()
    wait_for_head(project.realm, project.gamma.nodes[0], *project.beta.nodes)
    refusal = read_error_code("realm", "continue", "project", "-c", "beta")
    result = run_json("realm", "continue", "project", "--allow-differences", "-c", "beta")
    lost_count = result["continuation"]["circles"][1]["differences"]["changed_record_count"]
    return ("replica_behind", 1, {"kept": "1"}), (refusal, lost_count, read_values("project/orders", "beta"))


run_comparison_case(run_scenario)
