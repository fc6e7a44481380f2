"""A SCIM deactivation revokes an enrolled person whose account 6391ee76 has created and a recovery has lost.

Promise: ACC-5. An upgraded server has run with the account, and a partner has the revocations of that time. In the
control this build creates the account.
"""

from harness import BINARY_6391EE76, IS_CONTROL, Organization, add_person, create_realm, run_cli, run_comparison_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "alpha", "beta")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    server.start_server(binary=None if IS_CONTROL else BINARY_6391EE76)
    path = server.provision_user(USER_NAME, "dana")
    server.run_command("link", USER_NAME)
    server.start_server()
    assert server.call_scim("GET", path).status == 200
    server.stop_server()
    # The wait delivers the server's revocations to the partner too.
    alpha.add_person("leaver")
    run_cli("grant", "revoke", "leaver", "--wait", "-c", "alpha-admin")
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()
    return (404, False), (server.call_scim("DELETE", path).status, is_credential_live("dana.json"))


run_comparison_case(run_scenario)
