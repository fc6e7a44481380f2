"""After an interrupted `enrolment approve`, another administrator's approval enrols the same people again.

Promise: AUTH-15 and AUTH-16. One person gets a second id, and the key of an offboarded one works again. The control has no
interruption.
"""

import csv
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    FaultProxy,
    create_organization,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

EXPECTED = "ann stays offboarded, and bob is approved with one id"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nann@example.org\nbob@example.org\n")
    run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *ADMINISTRATOR)
    codes = [row["code"] for row in csv.DictReader(Path("codes.csv").read_text().splitlines())]
    for code in codes:
        run_cli("enrolment", "redeem", code)
    proxy = FaultProxy(node, lambda path, body: "delay_request" if "approvals" in path and not IS_CONTROL else None)
    approval = start_process([BINARY, "enrolment", "approve", *ADMINISTRATOR, "--endpoint", proxy.url], "approval.log")
    wait_until(lambda: proxy.delayed_requests or approval.poll() == 0, 30, "the grants", interval_seconds=0.1)
    approval.kill()
    run_cli("person", "offboard", "ann@example.org", *ADMINISTRATOR)
    run_cli("grant", "issue", "successor", "--root-key", "alpha-keys/root.key", "-o", "successor.json")
    run_cli("enrolment", "approve", "--credential", "successor.json")
    run_cli("enrolment", "approve", *ADMINISTRATOR)
    names = [person["name"] for person in run_json("person", "list")["persons"]]
    status = run_json("enrolment", "redeem", codes[1])["status"]
    return (names, status) == (["bob@example.org", "person"], "approved"), f"the persons are {names}; bob is {status}"


run_case(run_scenario, EXPECTED)
