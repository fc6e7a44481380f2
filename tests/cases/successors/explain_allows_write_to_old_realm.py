"""`explain` must give the verdict of the write, also for a realm whose successor the person has accepted.

The control accepts no successor.
"""

from harness import IS_CONTROL, run_cli, run_comparison_case
from harness.scenarios.lost_station import Project, read_error_code


def run_scenario():
    project = Project()
    project.continue_realm("--force")
    if not IS_CONTROL:
        run_cli("realm", "accept", "project", "-c", "gamma")
    is_allowed = "allowed" in run_cli("explain", project.realm, "message.post", "-c", "gamma", check=False).stdout
    is_committed = read_error_code("post", project.realm, "late", "-c", "gamma") is None
    return {"is allowed": is_committed}, {"is allowed": is_allowed}


run_comparison_case(run_scenario)
