"""A redemption that `enrolment approve` has skipped as already enrolled is approved after that person's offboarding.

Promise: AUTH-15, AUTH-16. The person redeems a code, and an administrator enrols them with `grant issue` instead. After
`person offboard`, the next plain `enrolment approve` gives them a working credential. The control enrols them by approval.
"""

import csv
from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli

EMAIL = "carol@example.org"
EXPECTED = "the offboarded person gets no working credential"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    endpoint = ["--endpoint", node.url]
    administrator = ["--credential", "alpha-admin.json", *endpoint]
    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", *administrator)
    (row,) = csv.DictReader(Path("codes.csv").read_text(encoding="utf-8-sig").splitlines())
    redemption = ["enrolment", "redeem", row["code"], "-o", "redeemed.json", *endpoint]
    run_cli(*redemption)
    if not IS_CONTROL:
        run_cli("grant", "issue", EMAIL, "-o", "issued.json", *administrator)
    first_approval = run_cli("enrolment", "approve", *administrator).stdout
    run_cli("person", "offboard", EMAIL, "--wait", *administrator)
    second_approval = run_cli("enrolment", "approve", *administrator).stdout
    run_cli(*redemption, check=False)
    result = run_cli("realm", "create", "own", "--credential", "redeemed.json", *endpoint, check=False)
    return result.returncode != 0, f"{first_approval!r}, then {second_approval!r}; write status {result.returncode}"


run_case(run_scenario, EXPECTED)
