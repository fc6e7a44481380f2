"""A recovery from a backup that precedes `replace-key` keeps the accounts that the backup holds.

Promises: ACC-1, ACC-16. The partner restores the command's revocations, and the new state realm is lost. The operator
then repeats the command, and follows its remedy. The control restores a backup that follows the command.
"""

import datetime
import re
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result
from harness.scenarios.reports_support import AccessServer, Provider, build_claims


def run_scenario():
    provider, alpha = Provider(), Organization("alpha")
    Organization("beta")
    create_realm("project", "alpha", "beta")
    provider.claims = build_claims("dana")
    server = AccessServer(alpha, provider.build_table())
    server.start_server()
    expected_person = server.log_in("first.json")[0]
    server.stop_server()
    alpha.nodes[0].run_command("station", "backup", "before.backup")
    arguments = ["replace-key", "--stolen-since", datetime.datetime.now(datetime.UTC).isoformat()]
    server.run_command(*arguments)
    # The wait delivers all earlier revocations too.
    alpha.add_person("leaver")
    run_cli("grant", "revoke", "leaver", "--wait", "-c", "alpha-admin")
    alpha.nodes[0].run_command("station", "backup", "after.backup")

    alpha.restore_backup("after.backup" if IS_CONTROL else "before.backup")
    alpha.recover_station()
    repetition = server.run_command(*arguments, check=False)
    if remedy := re.search(r"move (\S+) to keys.json", repetition.stderr):
        Path(remedy[1]).replace(Path(remedy[1]).with_name("keys.json"))
        repetition = server.run_command(*arguments, check=False)
    server.start_server()
    person, refusal = server.log_in("second.json")
    actual = f"{expected_person} signs in as {person or refusal}; replace-key ended with {summarize_result(repetition)}"
    return person == expected_person, actual


run_case(run_scenario, "the person keeps their id")
