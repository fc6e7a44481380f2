"""`--new-owner` adds a person to a realm again, whose own offboarding has just reported that they left it.

Promise: AUTH-15. A proxy holds the `member.add` until that offboarding has finished. The control runs it afterwards.
"""

import functools
import json

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json

EXPECTED = "a person whose offboarding has left all realms is no member"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    for name in ("owner", "successor"):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *ADMINISTRATOR)
    successor = run_cli("whoami", "--credential", "successor.json").stdout.split("@")[0]
    realm_id = run_json("realm", "create", "project", "--credential", "owner.json")["realm"]
    for name in ("successor", "person"):
        run_cli("invite", name, realm_id, "--credential", "owner.json")
    command = ["person", "offboard", "successor", "--new-owner", "person", *ADMINISTRATOR]
    offboard_successor = functools.cache(lambda: run_json(*command)["has_left_all_realms"])

    def select_fault(path, body):
        if path == "/v1/batch" and not IS_CONTROL:
            offboard_successor()

    proxy = FaultProxy(node, select_fault)
    run_cli("person", "offboard", "owner", "--new-owner", "successor", "--endpoint", proxy.url, *ADMINISTRATOR)
    assert offboard_successor()
    is_member = successor in json.dumps(run_json("member", "list", realm_id)["members"])
    return not is_member, f"the successor is a member: {is_member}"


run_case(run_scenario, EXPECTED)
