"""Two organizations offboard a circle's two admins at the same time, and the circle keeps none.

Promise: AUTH-15. An admin of another organization always counts as remaining. A proxy holds one command's `member.leave`
until the other command has finished. The control runs one after the other.
"""

import functools

from harness import (
    IS_CONTROL,
    FaultProxy,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_json,
)

EXPECTED = "the circle keeps an admin"


def offboard_person(name, organization, url):
    run_cli("person", "offboard", name, "--credential", f"{organization}-admin.json", "--endpoint", url)


def run_scenario():
    (alpha,), (beta,) = (
        create_organization("alpha", worker_threads=None),
        create_organization("beta", worker_threads=None),
    )
    realm_id = create_shared_realm("project")
    path, owner = f"{realm_id}/team", ["-c", "alpha", "--credential", "owner.json"]
    run_cli("grant", "issue", "owner", "-o", "owner.json", "-c", "alpha", "--credential", "alpha-admin.json")
    run_cli("invite", "owner", realm_id, "--role", "admin", "-c", "alpha")
    run_cli("circle", "create", path, *owner)
    run_cli("invite", get_person_reference("beta"), path, "--role", "admin", *owner)
    run_cli("invite", "person", path, *owner)
    offboard_guest = functools.cache(lambda: offboard_person("person", "beta", beta.url))
    if IS_CONTROL:
        offboard_guest()
    proxy = FaultProxy(alpha, lambda target, body: offboard_guest() if target == "/v1/batch" else None)
    offboard_person("owner", "alpha", proxy.url)
    roles = [view["role"] for view in run_json("member", "list", path, "-c", "alpha")["members"]]
    return roles != ["writer"], f"the roles are {roles}"


run_case(run_scenario, EXPECTED)
