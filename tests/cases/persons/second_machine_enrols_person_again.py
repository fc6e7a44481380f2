"""An import on another machine gives an enrolled person a new code, and its approval creates a second person.

Promise: AUTH-16; cli.md, "Import the same or a longer file at any time: only new people, and people whose code
expired, get a new code". Each import and its approval run on one machine. The control uses the first machine again.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, create_organization, run_case, run_cli

EXPECTED = "the second import writes no code, and `person offboard EMAIL` succeeds"
ADMINISTRATOR_OPTIONS = ["--credential", "alpha-admin.json"]


def enrol_people(output_path):
    """Import, redeem and approve, and return the number of codes."""
    run_cli("enrolment", "import", "people.csv", "-o", output_path, *ADMINISTRATOR_OPTIONS)
    rows = Path(output_path).read_text().splitlines()[1:]
    for row in rows:
        run_cli("enrolment", "redeem", row.split(",")[2])
    run_cli("enrolment", "approve", *ADMINISTRATOR_OPTIONS)
    return len(rows)


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nzoe@example.org\n")
    enrol_people("first-codes.csv")
    if not IS_CONTROL:
        os.environ.update(REALMLOG_HOME=str(WORK_DIRECTORY / "second-home"), REALMLOG_ENDPOINTS=node.url)
    code_count = enrol_people("second-codes.csv")
    result = run_cli("person", "offboard", "zoe@example.org", *ADMINISTRATOR_OPTIONS, check=False)
    description = f"new codes: {code_count}; offboard: {result.returncode} {result.stderr[:50]}"
    return code_count == 0 and result.returncode == 0, description


run_case(run_scenario, EXPECTED)
