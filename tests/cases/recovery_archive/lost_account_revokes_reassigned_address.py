"""The deactivation of a lost account does not revoke the persons who now have the user's former addresses.

Promise: docs/access.md, "A recovery has lost the account". The archive returns one grant for each of the user's
addresses. In the control the backup holds the account.
"""

from harness import (
    IS_CONTROL,
    Organization,
    add_person,
    create_archive_table,
    find_files_with,
    run_comparison_case,
    run_json,
    wait_until,
)
from harness.scenarios.access_support import USER_NAME, start_scim_server
from harness.scenarios.reports_support import is_credential_live

FORMER_NAMES = [f"former{index}" for index in range(6)]


def run_scenario():
    alpha = Organization("alpha", tables=create_archive_table("archive", "1s"))
    server, _ = start_scim_server(alpha)
    back_up_station = lambda: alpha.nodes[0].run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        back_up_station()
    first_address, *other_addresses = [f"{name}@example.org" for name in FORMER_NAMES]
    path = server.provision_user(first_address, "dana")
    for address in [*other_addresses, USER_NAME]:
        assert server.patch_user(path, userName=address).status == 200
    assert server.log_in()[0]
    if IS_CONTROL:
        back_up_station()
    server.stop_server()
    key = bytes.fromhex(
        run_json("whoami", "-c", "alpha", "--credential", "login.json")["chain"][-1]["grant"]["subject_key"]
    )
    has_manifest = lambda: any(file.with_suffix(".manifest").exists() for file in find_files_with("archive", key))
    wait_until(has_manifest, 60, "a volume with the last grant")
    alpha.restore_backup("station.backup")
    alpha.recover_station()
    server.start_server()

    for name in FORMER_NAMES:
        add_person(name, "alpha", alpha.nodes, person_name=f"{name}@example.org")
    assert is_credential_live("login.json")
    server.patch_user(path, active=False)
    return FORMER_NAMES, [name for name in [*FORMER_NAMES, "login"] if is_credential_live(f"{name}.json")]


run_comparison_case(run_scenario)
