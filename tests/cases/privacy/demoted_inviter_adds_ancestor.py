"""A refused invitation adds the guest to no circle.

Trigger: a proxy delays the invitation's batch until its sender is no longer an admin of the listed circle. The control
demotes the sender before the command.
"""

import functools

from harness import IS_CONTROL, FaultProxy, Organization, create_realm, run_cli, run_comparison_case, run_json


def run_scenario():
    alpha = Organization("alpha")
    alpha.add_person("guest")
    alpha.add_person("inviter")
    realm = create_realm("project", "alpha")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    run_cli("invite", "inviter", "project", "project/team", "--role", "admin", "-c", "alpha")
    demote_once = functools.cache(lambda path: run_cli("member", "set-role", path, "inviter", "writer", "-c", "alpha"))

    def select_fault(path, _):
        if path.startswith("/v1/batch"):
            demote_once("project/team")

    if IS_CONTROL:
        demote_once("project/team")
    proxy = FaultProxy(alpha.nodes[0], select_fault)
    invitation = run_cli("invite", "guest", f"{realm}/team", "-c", "inviter", "--endpoint", proxy.url, check=False)
    member_count = len(run_json("member", "list", realm, "-c", "alpha")["members"])
    return (3, 2), (invitation.returncode, member_count)


run_comparison_case(run_scenario)
