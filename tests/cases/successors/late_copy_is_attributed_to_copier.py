"""A copied record has an `origin`, which is `unverified` at a node that lacks the original (docs/successors.md).

Without one, the documented rule counts the record as an approval by its copier. The old station returns and commits a
put in a private circle, whose member then copies it. A new organization reads it. In the control the put precedes the
named commit.
"""

from harness import IS_CONTROL, Organization, retry_cli, run_cli, run_comparison_case, wait_for_head
from harness.scenarios.lost_station import Project, read_origin


def run_scenario():
    project, delta = Project(), Organization("delta")
    project.set_role("project", project.gamma, "admin")
    run_cli("circle", "create", "project/approvals", "-c", "gamma")
    run_cli("invite", project.alpha.person_reference, "project/approvals", "-c", "gamma")
    put_approval = lambda: retry_cli("record", "put", "project/approvals", "order-1", "approved", "-c", "alpha")
    if IS_CONTROL:
        put_approval()
    project.stop_station()
    successor = project.continue_realm()
    if not IS_CONTROL:
        project.alpha.start_servers()
        put_approval()
        project.wait_for_members()

    run_cli("realm", "continue", "project", "--allow-differences", "-c", "gamma")
    run_cli("invite", delta.person_reference, "project/approvals", "-c", "gamma")
    wait_for_head(successor, project.beta.nodes[0], *delta.nodes)
    expected = {"gamma": ("gamma", "verified", "alpha"), "delta": ("gamma", "unverified", None)}
    return expected, {context: read_origin(f"{successor}/approvals", "order-1", context) for context in expected}


run_comparison_case(run_scenario)
