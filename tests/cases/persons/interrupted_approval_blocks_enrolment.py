"""After an interrupted `enrolment approve` and an offboarding, every later `enrolment approve` fails for everyone.

Promise: AUTH-16; cli.md, Enrolment. The connection breaks after the grant has committed and before its approval is
published. The person is then offboarded, but still counts as redeemed. The control has no interruption.
"""

import csv
from pathlib import Path

from harness import IS_CONTROL, FaultProxy, create_organization, run_case, run_cli, run_json

EXPECTED = "the next person is approved"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nann@example.org\nbob@example.org\n")
    run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *ADMINISTRATOR)
    first_code, second_code = (row["code"] for row in csv.DictReader(Path("codes.csv").read_text().splitlines()))
    run_cli("enrolment", "redeem", first_code)
    proxy = FaultProxy(node, lambda path, body: "delay_request" if "approvals" in path and not IS_CONTROL else None)
    run_cli("enrolment", "approve", *ADMINISTRATOR, "--endpoint", proxy.url, "--retry-timeout", "1s", check=IS_CONTROL)
    run_cli("person", "offboard", "ann@example.org", *ADMINISTRATOR)
    run_cli("enrolment", "redeem", second_code)
    approval = run_cli("enrolment", "approve", *ADMINISTRATOR, check=False)
    status = run_json("enrolment", "redeem", second_code)["status"]
    return status == "approved", f"approve exited with {approval.returncode} {approval.stderr.strip()}; bob is {status}"


run_case(run_scenario, EXPECTED)
