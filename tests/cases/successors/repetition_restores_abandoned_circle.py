"""A repeated `realm continue` must not copy a circle again after its last member has left the copy.

docs/successors.md: "Once a circle is complete, a repetition does not touch it." An approval is withdrawn and erased in
the copy, its author is removed, and the owner leaves. In the control the owner stays.
"""

from harness import IS_CONTROL, run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code, read_origin


def run_scenario():
    project = Project()
    project.set_role("project", project.gamma, "admin")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    run_cli("invite", project.beta.person_reference, "project/bids", "-c", "gamma")
    run_cli("record", "put", "project/bids", "approval", "yes", "-c", "beta")
    project.stop_station()
    successor = project.continue_realm()
    run_cli("realm", "continue", "project", "-c", "gamma")

    run_cli("record", "delete", "project/bids", "approval", "--expect", "any", "-c", "beta")
    wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
    run_cli("record", "erase", "project/bids", "approval", "-c", "gamma")
    run_cli("member", "remove", "project/bids", project.beta.person_reference, "-c", "gamma")
    if not IS_CONTROL:
        run_cli("member", "leave", "project/bids", "-c", "gamma")
    actual = {"copied circles": run_json("realm", "continue", "project", "-c", "gamma")["copied_circle_count"]}
    is_readable = read_error_code("record", "get", "project/bids", "approval", "-c", "beta") is None
    actual["removed member's read"] = read_origin("project/bids", "approval", "beta") if is_readable else None
    return {"copied circles": 0, "removed member's read": None}, actual


run_comparison_case(run_scenario)
