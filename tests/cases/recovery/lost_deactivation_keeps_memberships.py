"""A deactivated user's memberships must end although a recovery has kept only the revocation, which a partner returns.
The provider has had its 200, and repeats nothing. In the control the backup follows the end of the memberships.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, wait_until
from harness.scenarios.access_support import USER_NAME, start_scim_server


def run_scenario():
    alpha, _ = Organization("alpha"), Organization("beta")
    server, _ = start_scim_server(alpha)
    create_realm("shared", "alpha", "beta")
    realm = create_realm("internal", "alpha")
    path = server.provision_user(USER_NAME, "dana")
    run_cli("invite", USER_NAME, realm, "-c", "alpha")
    count_members = lambda: len(run_json("member", "list", realm, "-c", "alpha")["members"])
    assert count_members() == 2
    back_up_station = lambda: alpha.nodes[0].run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        back_up_station()
    assert server.patch_user(path, active=False).status == 200
    wait_until(lambda: count_members() == 1, 30, "the end of the membership")
    # The partner confirms this later entry of the revocation log.
    agent = run_json("grant", "issue", "agent", "-o", "agent.json", "-c", "alpha-admin")
    run_cli("grant", "revoke", agent["grant_id"], "--wait", "-c", "alpha-admin")
    if IS_CONTROL:
        back_up_station()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    wait_until(lambda: server.call_scim("GET", path).parse_json().get("active") is False, 30, "an inactive user")
    return wait_until(lambda: count_members() == 1, 30), f"the realm has {count_members()} members"


run_case(run_scenario, "the realm has 1 member")
