"""A SCIM deactivation revokes an enrolled person whose account a recovery has lost, also if their grant has expired.

Promise: ACC-5. Otherwise their administrator's next renewal succeeds. In the control the backup holds the account.
"""

from harness import IS_CONTROL, Organization, add_person, run_cli, run_comparison_case, run_json, wait_until
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    alpha = Organization("alpha")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    path = IS_CONTROL and server.provision_user(USER_NAME, "dana")
    alpha.nodes[0].run_command("station", "backup", "station.backup")
    path = path or server.provision_user(USER_NAME, "dana")
    server.stop_server()
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    public_key = run_json("key", "generate", "short.json")["public_key"]
    options = ["--public-key", public_key, "--output", "bundle.json", "--lifetime", "5s"]
    run_cli("person", "rotate-key", USER_NAME, *options)
    run_cli("key", "install", "short.json", "bundle.json")
    wait_until(lambda: USER_NAME not in run_cli("grant", "list").stdout, 60, "the expiry of the grant")
    server.patch_user(path, active=False)
    run_cli("grant", "renew", "short.json", "--lifetime", "1h", check=False)
    return False, is_credential_live("short.json")


run_comparison_case(run_scenario)
