"""`replace-key` is repeated after a recovery that has lost its revocations, and must end the stolen key's grants.

Promise: ACC-16. `station recover` says to repeat the revocations at once. The operator follows any remedy that
the command prints. The control restores a backup that follows the first command.
"""

import datetime
import re
from pathlib import Path

from harness import IS_CONTROL, Organization, run_case, run_cli, summarize_result
from harness.scenarios.reports_support import AccessServer, Provider, build_claims, is_credential_live


def run_scenario():
    provider, alpha = Provider(), Organization("alpha")
    provider.claims = build_claims("dana")
    server = AccessServer(alpha, provider.build_table())
    server.start_server()
    assert server.log_in("device.json")[0]
    server.stop_server()
    alpha.nodes[0].run_command("station", "backup", "before.backup")
    arguments = ["replace-key", "--stolen-since", datetime.datetime.now(datetime.UTC).isoformat()]
    server.run_command(*arguments)
    alpha.nodes[0].run_command("station", "backup", "after.backup")

    alpha.restore_backup("after.backup" if IS_CONTROL else "before.backup")
    alpha.recover_station("--skip-revocations")
    repetition = server.run_command(*arguments, check=False)
    if remedy := re.search(r"realmlog grant revoke (\w+)", repetition.stderr):
        run_cli("grant", "revoke", remedy[1], "--root-key", alpha.root_key_path, *alpha.list_endpoint_options())
        repetition = server.run_command(*arguments, check=False)
    if remedy := re.search(r"move (\S+) to keys.json", repetition.stderr):
        Path(remedy[1]).replace(Path(remedy[1]).with_name("keys.json"))
        repetition = server.run_command(*arguments, check=False)
    is_device_live = is_credential_live("device.json")
    actual = f"{is_device_live=}; replace-key ended with {summarize_result(repetition)}"
    return repetition.returncode == 0 and not is_device_live, actual


run_case(run_scenario, "the command succeeds, and no grant of the stolen key is live")
