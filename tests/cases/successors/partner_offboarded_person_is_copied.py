"""A person whom another organization has offboarded while the station was gone must get no membership in the successor.

In the control they are offboarded while the station works.
"""

from harness import IS_CONTROL, invite_person, run_cli, run_comparison_case, run_json
from harness.scenarios.lost_station import Project


def run_scenario():
    project = Project()
    leaver_id = project.gamma.add_person("leaver").split("@")[0]
    invite_person("leaver", "project", "alpha")
    if IS_CONTROL:
        run_cli("person", "offboard", leaver_id, "-c", "gamma-admin")
    project.stop_station()
    if not IS_CONTROL:
        run_cli("grant", "revoke", "leaver", "-c", "gamma-admin")
    successor = project.continue_realm()
    members = run_json("member", "list", successor, "-c", "beta")["members"]
    return ["beta", "gamma"], sorted(view["member"]["organization_name"] for view in members)


run_comparison_case(run_scenario)
