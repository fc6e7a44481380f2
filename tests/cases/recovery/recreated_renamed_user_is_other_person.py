"""After a recovery has lost an enrolled person's account, a user with the same `externalId` is the same person.

Promises: docs/access.md, "A recovery has lost the account", and ACC-5. The provider has renamed the user meanwhile, and
its deactivation of the new user must revoke the person's key. In the control the user keeps their name.
"""

from harness import IS_CONTROL, Organization, add_person, run_comparison_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live

NEW_NAME = USER_NAME if IS_CONTROL else "dana.reed@example.org"


def run_scenario():
    alpha = Organization("alpha")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    path = server.provision_user(USER_NAME, "dana")
    server.run_command("link", USER_NAME)
    assert server.patch_user(path, userName=NEW_NAME).status == 200
    server.stop_server()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    assert server.call_scim("GET", path).status == 404
    status = server.patch_user(server.provision_user(NEW_NAME, "dana"), active=False).status
    return (200, False), (status, is_credential_live("dana.json"))


run_comparison_case(run_scenario)
