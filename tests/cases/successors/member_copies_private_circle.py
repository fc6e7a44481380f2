"""A circle of which the successor's owner is no member is copied by its own member with the highest role."""

from harness import invite_person, run_cli, run_comparison_case, run_json, wait_for_head
from harness.scenarios.lost_station import Project, read_error_code, read_origin, read_values


def run_scenario():
    project = Project()
    colleague = project.gamma.add_person("colleague")
    invite_person("colleague", "project", "alpha")
    project.set_role("project", project.gamma, "admin")
    run_cli("circle", "create", "project/bids", "-c", "gamma")
    run_cli("invite", colleague, "project/bids", "-c", "gamma")
    run_cli("record", "put", "project/bids", "bid", "900 EUR", "-c", "colleague")
    # The circle's owner can no longer create a circle.
    project.set_role("project", project.gamma, "writer")
    project.stop_station()

    successor = project.continue_realm()
    list_obstacles = lambda context: list(run_json("realm", "continue", "project", "-c", context)["obstacles"].values())
    actual = {"obstacles": [list_obstacles(context) for context in ("beta", "colleague", "gamma")]}
    project.set_role("project", project.gamma, "admin", "beta")
    actual["as an admin"] = list_obstacles("gamma")
    wait_for_head(successor, project.beta.nodes[0], *project.gamma.nodes)
    members = run_json("member", "list", "project/bids", "-c", "colleague")["members"]
    actual |= {
        "values": read_values("project/bids", "colleague"),
        "origin": read_origin("project/bids", "bid", "colleague"),
        "roles": {view["member"]["person_name"]: view["role"] for view in members},
        "owner's read": read_error_code("record", "list", "project/bids", "-c", "beta"),
        "owner's comparison": len(run_json("realm", "compare", successor, "-c", "beta")["continuation"]["circles"]),
    }
    # A member of only the copy learns nothing about the original.
    run_cli("invite", project.beta.person_reference, "project/bids", "-c", "gamma")
    actual["new member's origin"] = read_origin("project/bids", "bid", "beta")
    expected = {
        "obstacles": [[], ["lower_role"], ["not_parent_admin"]],
        "as an admin": [],
        "values": {"bid": "900 EUR"},
        "origin": ("gamma", "verified", "gamma"),
        "roles": {"gamma": "owner", "colleague": "writer"},
        "owner's read": "not_found",
        "owner's comparison": 1,
        "new member's origin": ("gamma", "unverified", None),
    }
    return expected, actual


run_comparison_case(run_scenario)
