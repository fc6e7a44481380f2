"""`grant issue` exits with status 2 for an unusable `--output`, but has enrolled the person. A retry duplicates them.

Promise: CLI-1 (status 2 is invalid input; only status 7 may have committed). The name is then ambiguous for `invite`
and `person offboard`. The control leaves out the failing command.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "one person is named carol, and `person offboard carol` succeeds"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    options = ["--credential", "alpha-admin.json"]
    Path("keys").touch()
    status = None
    if not IS_CONTROL:
        status = run_cli("grant", "issue", "carol", "-o", "keys/carol.json", *options, check=False).returncode
    run_cli("grant", "issue", "carol", "-o", "carol.json", *options)
    person_count = [person["name"] for person in run_json("person", "list")["persons"]].count("carol")
    result = run_cli("person", "offboard", "carol", *options, check=False)
    description = f"first status: {status}; persons: {person_count}; offboard: {result.returncode} {result.stderr[:50]}"
    return person_count == 1 and result.returncode == 0, description


run_case(run_scenario, EXPECTED)
