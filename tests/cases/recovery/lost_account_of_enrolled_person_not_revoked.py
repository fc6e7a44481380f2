"""A SCIM deactivation revokes the person of an account that a recovery has lost, also if an administrator enrolled them.

Promise: ACC-5, and access.md: "Its id answers 404, and a deactivation still revokes the person". The provider creates the
user of an enrolled person after the backup, and deletes them after the recovery. It takes a 404 for success. In the
control the backup has the account.
"""

from harness import IS_CONTROL, Organization, add_person, run_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    alpha = Organization("alpha")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    back_up_station = lambda: alpha.nodes[0].run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        back_up_station()
    path = server.provision_user(USER_NAME, "dana")
    if IS_CONTROL:
        back_up_station()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    statuses = [server.patch_user(path, active=False).status, server.call_scim("DELETE", path).status]
    is_live = is_credential_live("dana.json")
    return not is_live, f"PATCH and DELETE answered {statuses}, and is_credential_live is {is_live}"


run_case(run_scenario, "the enrolled person's key is revoked")
