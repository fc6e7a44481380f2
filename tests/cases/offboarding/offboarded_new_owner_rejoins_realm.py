"""Two overlapping offboardings both report that their person has left, and one of the two is then the only owner.

Promise: AUTH-15; cli.md: the command "lists the realms in which the person remains". The successor's offboarding runs
after `--new-owner` has checked their key. Only child circles check it again. The control offboards the successor first.
"""

import json

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json

EXPECTED = "a person whose offboarding has left all realms is not the realm's only owner"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    for name in ("owner", "successor"):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *ADMINISTRATOR)
    successor = run_cli("whoami", "--credential", "successor.json").stdout.split("@")[0]
    realm_id = run_json("realm", "create", "project", "--credential", "owner.json")["realm"]
    for name in ("successor", "person"):
        run_cli("invite", name, realm_id, "--credential", "owner.json")
    reports = []

    def offboard_successor(path, body):
        if body and not reports:
            reports.append(run_json("person", "offboard", "successor", *ADMINISTRATOR)["has_left_all_realms"])

    offboard_successor("", IS_CONTROL)
    options = ["--new-owner", "successor", "--endpoint", FaultProxy(node, offboard_successor).url, *ADMINISTRATOR]
    result = run_cli("--json", "person", "offboard", "owner", *options, check=False)
    reports.append(result.returncode == 0 and json.loads(result.stdout)["has_left_all_realms"])
    owners = [view for view in run_json("member", "list", realm_id)["members"] if view["role"] == "owner"]
    is_only_owner = all(successor in json.dumps(view["member"]) for view in owners)
    return not is_only_owner, f"has_left_all_realms: {reports}; the successor is the only owner: {is_only_owner}"


run_case(run_scenario, EXPECTED)
