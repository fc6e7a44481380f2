"""A person who is offboarded while the station is gone gets no membership in the successor, and blocks no copy.

They are the only owner of a circle. In the control nobody is offboarded.
"""

from harness import IS_CONTROL, invite_person, run_cli, run_comparison_case, run_json
from harness.scenarios.lost_station import Project


def read_person_roles(circle):
    members = run_json("member", "list", circle, "-c", "beta")["members"]
    own_members = [view for view in members if view["member"]["organization_name"] == "beta"]
    return {view["member"]["person_name"]: view["role"] for view in own_members}


def run_scenario():
    project = Project()
    project.beta.add_person("colleague")
    invite_person("colleague", "project", "alpha", "--role", "admin")
    run_cli("circle", "create", "project/bids", "-c", "colleague")
    run_cli("invite", project.beta.person_reference, "project/bids", "-c", "colleague")
    project.stop_station()
    if not IS_CONTROL:
        run_cli("grant", "revoke", "colleague", "-c", "beta-admin")

    obstacles = list(run_json("realm", "continue", "project", "-c", "beta")["obstacles"].values())
    project.continue_realm("--ignore-roles")
    actual = [obstacles, *map(read_person_roles, ("project", "project/bids"))]
    if IS_CONTROL:
        return [
            ["lower_role"],
            {"beta": "owner", "colleague": "admin"},
            {"beta": "writer", "colleague": "owner"},
        ], actual
    return [[], {"beta": "owner"}, {"beta": "owner"}], actual


run_comparison_case(run_scenario)
