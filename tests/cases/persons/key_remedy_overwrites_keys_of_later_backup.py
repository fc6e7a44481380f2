"""The remedy of `replace-key` after a recovery keeps the keys that a later backup needs.

Promises: ACC-1, ACC-16. Trigger: the operator first restores a backup that precedes the command, follows its remedy,
and then restores the later backup. The control restores only the later one.
"""

import datetime
import re
from pathlib import Path

from harness import IS_CONTROL, Organization, run_cli, run_comparison_case
from harness.scenarios.reports_support import AccessServer, Provider, build_claims


def run_scenario():
    provider, alpha = Provider(), Organization("alpha")
    server = AccessServer(alpha, provider.build_table())
    alpha.nodes[0].run_command("station", "backup", "before.backup")
    arguments = ["replace-key", "--stolen-since", datetime.datetime.now(datetime.UTC).isoformat()]
    server.run_command(*arguments)
    provider.claims = build_claims("dana")
    server.start_server()
    person = server.log_in("first.json")[0]
    server.stop_server()
    alpha.nodes[0].run_command("station", "backup", "after.backup")

    def follow_remedies():
        while (result := server.run_command(*arguments, check=False)).returncode:
            if remedy := re.search(r"move (\S+) to keys.json", result.stderr):
                Path(remedy[1]).replace(server.directory / "keys.json")
            elif remedy := re.search(r"realmlog grant revoke (\w+)", result.stderr):
                options = ["--root-key", alpha.root_key_path, *alpha.list_endpoint_options()]
                run_cli("grant", "revoke", remedy[1], *options)
            else:
                assert "nothing remains to do" in result.stderr, result.stderr
                return

    for backup_path in ["after.backup"] if IS_CONTROL else ["before.backup", "after.backup"]:
        alpha.restore_backup(backup_path)
        alpha.recover_station("--skip-revocations")
        follow_remedies()
    server.start_server()
    return (person, None), server.log_in("second.json")


run_comparison_case(run_scenario)
