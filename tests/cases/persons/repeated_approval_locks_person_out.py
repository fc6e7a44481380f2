"""A person redeems a code before the backup and is approved after it. The station is then recovered.

`enrolment list` shows `redeemed`, and `enrolment approve` succeeds again. The person must then get a credential that
works by repeating `enrolment redeem`. In the control, the backup follows the approval.
"""

import csv
from pathlib import Path

from harness import IS_CONTROL, Organization, run_case, run_cli, summarize_result


def run_scenario():
    alpha = Organization("alpha")
    node, endpoints = alpha.nodes[0], alpha.list_endpoint_options()
    Path("people.csv").write_text("email\ncarol@example.org\n")
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", "-c", "alpha-admin")
    with open("codes.csv", encoding="utf-8-sig") as code_file:
        code = next(csv.DictReader(code_file))["code"]

    def redeem_code(path, **options):
        return run_cli("enrolment", "redeem", code, "-o", path, *endpoints, **options)

    def list_realms(path):
        return run_cli("realm", "list", "--credential", path, *endpoints, check=False)

    redeem_code("carol.json")
    node.run_command("station", "backup", "early.backup")
    run_cli("enrolment", "approve", "-c", "alpha-admin")
    redeem_code("carol.json")
    node.run_command("station", "backup", "late.backup")

    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    approval = run_cli("enrolment", "approve", "-c", "alpha-admin").stdout.strip()
    paths = ["carol.json", "other.json"]
    redemptions = [summarize_result(redeem_code(path, check=False)) for path in paths]
    reads = [list_realms(path) for path in paths]
    has_passed = any(read.returncode == 0 for read in reads)
    return has_passed, f"{approval}; redeem: {redemptions}; read: {summarize_result(reads[0])}"


run_case(run_scenario, "the approved person can read")
