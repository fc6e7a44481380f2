"""A person is imported before the backup, and enrolled and offboarded after it. The station is then recovered.

The repeated `enrolment import` that station-operations.md prescribes must give that person no code. In the control,
the backup follows the offboarding.
"""

import csv
from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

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
    node, endpoints = alpha.nodes[0], alpha.list_endpoint_options()

    def enrol_person(code, credential_path):
        run_cli("enrolment", "redeem", code, "-o", credential_path, *endpoints)
        run_cli("enrolment", "approve", "-c", "alpha-admin")
        run_cli("enrolment", "redeem", code, "-o", credential_path, *endpoints, check=False)
        return run_cli("realm", "list", "--credential", credential_path, *endpoints, check=False)

    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    (code,) = import_people()
    node.run_command("station", "backup", "early.backup")
    enrol_person(code, "first.json").check_returncode()
    run_cli("person", "offboard", EMAIL, "--wait", "-c", "alpha-admin")
    node.run_command("station", "backup", "late.backup")

    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    codes = import_people()
    if not codes:
        run_cli("enrolment", "remove", EMAIL, "-c", "alpha-admin")
        return len(import_people()) == 1, "no code without `enrolment remove`"
    result = enrol_person(codes[0], "second.json")
    return result.returncode != 0, f"a new code; a read after `enrolment approve` gives {summarize_result(result)}"


run_case(run_scenario, "the offboarded person gets a code only after `enrolment remove`")
