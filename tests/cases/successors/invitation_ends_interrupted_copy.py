"""A repeated `realm continue` resumes an interrupted copy (docs/successors.md), or fails.

The command is killed before its first record, and the owner invites a member to the successor. The repetition must not
complete the circle without its records. In the control the owner invites nobody.
"""

from harness import IS_CONTROL, FaultProxy, build_cli_command, run_cli, run_comparison_case, run_json, start_process
from harness.scenarios.lost_station import Project, read_error_code, read_values


def run_scenario():
    project = Project()
    run_cli("record", "put", "project", "order", "1,000 EUR", "--expect", "absent", "--immutable", "-c", "alpha")
    run_cli("record", "put", "project", "plan", "draft", "-c", "alpha")
    project.stop_station()

    def kill_at_first_record(path, body):
        if b"1,000 EUR" in body:
            process.kill()
            return "delay_request"

    proxy = FaultProxy(project.beta.nodes[0], kill_at_first_record)
    command = build_cli_command("realm", "continue", "project", "-c", "beta", "--endpoint", proxy.url)
    process = start_process(command, "continue.log")
    assert process.wait(60) != 0 and proxy.delayed_requests
    (successor,) = {view["id"] for view in run_json("realm", "list", "-c", "beta")["realms"]} - {project.realm}
    if not IS_CONTROL:
        run_cli("invite", project.gamma.person_reference, successor, "-c", "beta")

    error_code = read_error_code("realm", "continue", "project", "-c", "beta")
    # After a refusal the name still belongs to the old realm.
    values = read_values(project.realm if error_code else successor, "beta")
    return {"order": "1,000 EUR", "plan": "draft"}, values


run_comparison_case(run_scenario)
