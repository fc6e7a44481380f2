"""The deactivation of a lost account does not revoke another person who has the renamed user's former address.

Promise: docs/access.md, "A recovery has lost the account". The recovery loses the rename too. In the control the backup
holds the account and the rename.
"""

from harness import IS_CONTROL, Organization, add_person, run_comparison_case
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
    server.run_command("link", USER_NAME)
    assert server.patch_user(path, userName="dana.reed@example.org").status == 200
    if IS_CONTROL:
        back_up_station()
    server.stop_server()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    add_person("newcomer", "alpha", alpha.nodes, person_name=USER_NAME)
    server.patch_user(path, active=False)
    return ["newcomer"], [name for name in ["dana", "newcomer"] if is_credential_live(f"{name}.json")]


run_comparison_case(run_scenario)
