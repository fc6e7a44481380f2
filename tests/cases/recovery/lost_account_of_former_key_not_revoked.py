"""A SCIM deactivation must revoke an enrolled person whose account a recovery has lost, also if `replace-key` has followed.

Promise: ACC-5. The new key cannot tell from which person the former one derived the user's id. The control keeps the key.
"""

from datetime import UTC, datetime

from harness import IS_CONTROL, Organization, add_person, run_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    alpha = Organization("alpha")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    path = server.provision_user(USER_NAME, "dana")
    server.stop_server()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    if not IS_CONTROL:
        server.run_command("replace-key", "--stolen-since", datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ"))
    server.start_server()

    status = server.patch_user(path, active=False).status
    is_live = is_credential_live("dana.json")
    return not is_live, f"PATCH answered {status}, and is_credential_live is {is_live}"


run_case(run_scenario, "the enrolled person's key is revoked")
