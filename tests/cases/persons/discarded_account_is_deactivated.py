"""A SCIM deactivation revokes the keys that `replace-key` has left to a person whose account it has discarded.

Promise: ACC-5. An administrator has enrolled one person. The access server has created the other, and the root has given
them a further key. `replace-key` runs twice. In the control `--stolen-since` follows the accounts' creation.
"""

from datetime import UTC, datetime

from harness import IS_CONTROL, Organization, Signer, add_person, run_cli, run_comparison_case, run_json, wait_until
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live

CREATED_NAME = "lee@example.org"


def run_scenario():
    alpha = Organization("alpha")
    add_person("dana", "alpha", alpha.nodes, person_name=USER_NAME)
    server, _ = start_scim_server(alpha)
    administrator = Signer.load_file(alpha, "alpha-admin.json")
    fetch_time_ms = lambda: administrator.fetch_json("/v1/time")[1]["time"]
    early_time_ms = fetch_time_ms()
    early_time = datetime.fromtimestamp(early_time_ms / 1000, UTC)
    wait_until(lambda: fetch_time_ms() > early_time_ms + 1, 10, "a later commit time")
    paths = [server.provision_user(USER_NAME, "dana"), server.provision_user(CREATED_NAME, "lee")]
    public_key = run_json("key", "generate", "lee.json")["public_key"]
    options = ["--public-key", public_key, "--output", "bundle.json", "--root-key", alpha.root_key_path]
    run_cli("person", "rotate-key", CREATED_NAME, "--keep-old-keys", *options)
    run_cli("key", "install", "lee.json", "bundle.json")
    server.stop_server()
    server.run_command("replace-key", "--stolen-since", "0s" if IS_CONTROL else early_time.isoformat())
    server.run_command("replace-key", "--stolen-since", "0s")
    server.start_server()

    list_live_credentials = lambda: list(filter(is_credential_live, ["dana.json", "lee.json"]))
    initial_credentials = list_live_credentials()
    statuses = [server.patch_user(path, active=False).status for path in paths]
    expected = (["dana.json", "lee.json"], [200 if IS_CONTROL else 404] * 2, [])
    return expected, (initial_credentials, statuses, list_live_credentials())


run_comparison_case(run_scenario)
