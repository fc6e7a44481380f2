"""A renamed user whose account a recovery has lost is the same person, also if the provider never sends the lost id.

Promises: docs/access.md, "A recovery has lost the account", and ACC-5. A partner has the revocations of the lost time.
In the control the provider first requests the lost id.
"""

from harness import IS_CONTROL, Organization, add_person, create_realm, run_cli, run_comparison_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live

NEW_NAME = "dana.reed@example.org"


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "alpha", "beta")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    path = server.provision_user(USER_NAME, "dana")
    assert server.patch_user(path, userName=NEW_NAME).status == 200
    server.stop_server()
    # The wait delivers the server's revocations to the partner too.
    alpha.add_person("leaver")
    run_cli("grant", "revoke", "leaver", "--wait", "-c", "alpha-admin")
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    if IS_CONTROL:
        assert server.patch_user(path, userName=NEW_NAME).status == 404
    status = server.patch_user(server.provision_user(NEW_NAME, "dana"), active=False).status
    return (200, False), (status, is_credential_live("dana.json"))


run_comparison_case(run_scenario)
