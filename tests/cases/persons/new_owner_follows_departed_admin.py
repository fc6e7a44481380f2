"""An offboarding leaves a circle without an admin despite `--new-owner`, if the other admin leaves after its check.

Promise: AUTH-15. A proxy holds the `member.leave` until that admin is removed. The control removes them first.
"""

import functools

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json

ADMINISTRATOR, OWNER = ["--credential", "alpha-admin.json"], ["--credential", "owner.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    realm_id = run_json("realm", "create", "project")["realm"]
    path = f"{realm_id}/team"
    for name in ("owner", "deputy"):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *ADMINISTRATOR)
        run_cli("invite", name, realm_id, "--role", "admin")
    run_cli("circle", "create", path, *OWNER)
    run_cli("invite", "deputy", path, "--role", "admin", *OWNER)
    run_cli("invite", "person", path, *OWNER)

    @functools.cache
    def remove_deputy():
        run_cli("member", "remove", realm_id, "deputy")

    if IS_CONTROL:
        remove_deputy()
    proxy = FaultProxy(node, lambda target, body: remove_deputy() if target == "/v1/batch" else None)
    report = run_json("person", "offboard", "owner", "--new-owner", "person", "--endpoint", proxy.url, *ADMINISTRATOR)
    roles = [view["role"] for view in run_json("member", "list", path)["members"]]
    return report["has_left_all_realms"] and roles != ["writer"], f"the roles are {roles}: {report['realms']}"


run_case(run_scenario, "the person leaves, and the new owner manages the circle")
