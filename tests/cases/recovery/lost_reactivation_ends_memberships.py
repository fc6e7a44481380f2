"""A reactivated user must keep their membership of a partner's realm although a recovery has lost the reactivation.
The provider has had its 200, and repeats nothing. In the control the backup follows the reactivation.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, wait_until
from harness.scenarios.access_support import USER_NAME, start_scim_server


def run_scenario():
    alpha, _ = Organization("alpha"), Organization("beta")
    server, _ = start_scim_server(alpha)
    create_realm("shared", "alpha", "beta")
    realm, internal_realm = create_realm("partner", "beta", "alpha"), create_realm("internal", "alpha")
    run_cli("member", "set-role", realm, alpha.person_reference, "admin", "-c", "beta")
    path, other_path = server.provision_user(USER_NAME, "dana"), server.provision_user("erin@example.org", "erin")
    run_cli("invite", "erin@example.org", internal_realm, "-c", "alpha")
    count_members = lambda realm, reader: len(run_json("member", "list", realm, "-c", reader)["members"])
    back_up_station = lambda: alpha.nodes[0].run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        back_up_station()
    assert server.patch_user(path, active=False).status == 200
    assert server.patch_user(path, active=True).status == 200
    run_cli("invite", USER_NAME, realm, "-c", "alpha")
    if IS_CONTROL:
        back_up_station()
    assert server.patch_user(other_path, active=False).status == 200
    # The partner confirms this later entry of the revocation log.
    agent = run_json("grant", "issue", "agent", "-o", "agent.json", "-c", "alpha-admin")
    run_cli("grant", "revoke", agent["grant_id"], "--wait", "-c", "alpha-admin")
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    wait_until(lambda: server.call_scim("GET", path).status == 200, 60, "the access server answers")
    # The other user's departure shows that the server has repeated the lost deactivations.
    wait_until(lambda: count_members(internal_realm, "alpha") == 1, 60, "the end of the other user's membership")
    wait_until(lambda: count_members(realm, "beta") < 3, 2)
    assert server.patch_user(path, active=True).parse_json()["active"]
    member_count = count_members(realm, "beta")
    return member_count == 3, f"the realm has {member_count} members"


run_case(run_scenario, "the realm has 3 members")
