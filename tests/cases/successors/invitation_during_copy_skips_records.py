"""`realm continue` must not finish a circle without its records because somebody has been invited to the copy.

docs/successors.md: "Repeat an interrupted command to resume it." The first command is killed before its first record
arrives. The owner invites a member to the successor, and repeats the command. The control invites nobody.
"""

from harness import IS_CONTROL, FaultProxy, build_cli_command, run_cli, run_comparison_case, run_json, start_process
from harness.scenarios.lost_station import Project, read_values


def run_scenario():
    project = Project()
    run_cli("record", "put", "project", "order", "1,000 EUR", "-c", "alpha")
    project.stop_station()
    batch_count = 0

    def kill_at_records(path, body):
        nonlocal batch_count
        batch_count += path.startswith("/v1/batch")
        if batch_count < 2:
            return None
        process.kill()
        return "delay_request"

    proxy = FaultProxy(project.beta.nodes[0], kill_at_records)
    command = build_cli_command("realm", "continue", "project", "-c", "beta", "--endpoint", proxy.url)
    process = start_process(command, "continue.log")
    assert process.wait(60) != 0
    (successor,) = {view["id"] for view in run_json("realm", "list", "-c", "beta")["realms"]} - {project.realm}
    if not IS_CONTROL:
        run_cli("invite", project.gamma.person_reference, successor, "-c", "beta")
    result = run_cli("realm", "continue", "project", "-c", "beta", check=False)
    if result.returncode:
        # A visible refusal is correct too, if the old realm keeps its name.
        return project.realm, run_json("realm", "show", "project", "-c", "beta")["id"]
    return {"order": "1,000 EUR"}, read_values("project", "beta")


run_comparison_case(run_scenario)
