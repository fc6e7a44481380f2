"""A person whom the 0.2.0 CLI has approved is offboarded, and a recovery loses the approval. An import gives a new code.

Promise: AUTH-15, AUTH-16; cli.md: such people get a new code only after `enrolment remove`. The control approves with the
current CLI.
"""

import csv
import os
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli

EMAIL = "carol@example.org"


def import_people():
    """Return the unredeemed codes."""
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", "-c", "alpha-admin")
    with open("codes.csv", encoding="utf-8-sig") as code_file:
        return [row["code"] for row in csv.DictReader(code_file)]


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "beta", "alpha", is_accepted=False)
    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    (code,) = import_people()
    alpha.nodes[0].run_command("station", "backup", "early.backup")
    run_cli("enrolment", "redeem", code, "-o", "first.json", *alpha.list_endpoint_options())
    binary = None if IS_CONTROL else os.environ["REALMLOG_RELEASED_BINARY"]
    run_cli("enrolment", "approve", "-c", "alpha-admin", binary=binary)
    run_cli("person", "offboard", EMAIL, "--wait", "-c", "alpha-admin")
    alpha.restore_backup("early.backup")
    alpha.recover_station()
    codes = import_people()
    return not codes, f"{len(codes)} new codes"


run_case(run_scenario, "the offboarded person gets no code")
