"""A SCIM deactivation revokes an enrolled person whose account a recovery has lost together with `replace-key`.

Promise: ACC-5. The operator follows the command's remedy, which overwrites the key that has derived the user's id. In
the control the provider creates the user before `replace-key`, and the recovery loses both as well.
"""

import re
from datetime import UTC, datetime
from pathlib import Path

from harness import IS_CONTROL, Organization, add_person, create_realm, run_cli, run_comparison_case
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "alpha", "beta")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    path = IS_CONTROL and server.provision_user(USER_NAME, "dana")
    server.stop_server()
    arguments = ["replace-key", "--stolen-since", datetime.now(UTC).isoformat()]
    server.run_command(*arguments)
    server.start_server()
    path = path or server.provision_user(USER_NAME, "dana")
    server.stop_server()
    # The wait delivers the command's revocations to the partner too.
    alpha.add_person("leaver")
    run_cli("grant", "revoke", "leaver", "--wait", "-c", "alpha-admin")

    alpha.restore_backup("station.backup")
    alpha.recover_station()
    if remedy := re.search(r"move (\S+) to keys.json", server.run_command(*arguments, check=False).stderr):
        Path(remedy[1]).replace(server.directory / "keys.json")
        server.run_command(*arguments)
    server.start_server()
    was_live = is_credential_live("dana.json")
    status = server.patch_user(path, active=False).status
    return (True, 404, False), (was_live, status, is_credential_live("dana.json"))


run_comparison_case(run_scenario)
