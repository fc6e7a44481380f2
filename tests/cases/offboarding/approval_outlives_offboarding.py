"""A repeated `enrolment approve` gives an offboarded person's key a new grant, if the administrator was renewed.

Promise: AUTH-15; cli.md, Enrolment (a person "who has been revoked since" is skipped). The first approval ends after
its grant. The administrator's grant is renewed. The second approval ends before its grant, but has replaced the
roster's record of the first. The person is offboarded before the third. The control omits the second approval.
"""

import csv
import shutil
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

EXPECTED = "ann stays offboarded"
ADMINISTRATOR = ["--credential", "deputy.json"]


def interrupt_approval(node, is_target):
    proxy = FaultProxy(node, lambda path, body: "delay_request" if is_target(path, body) else None)
    approval = start_process([BINARY, "enrolment", "approve", *ADMINISTRATOR, "--endpoint", proxy.url], "approval.log")
    wait_until(lambda: proxy.delayed_requests, 30, "the interrupted request", interval_seconds=0.1)
    approval.kill()


def grant_administrator(public_key, bundle_path):
    options = ["--root-key", "alpha-keys/root.key", "--public-key", public_key]
    run_cli("grant", "issue", "deputy", *options, "-o", bundle_path)
    shutil.copy("key.json", "deputy.json")
    run_cli("key", "install", "deputy.json", bundle_path)


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    public_key = run_json("key", "generate", "key.json")["public_key"]
    grant_administrator(public_key, "first.json")
    Path("people.csv").write_text("email\nann@example.org\n")
    run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *ADMINISTRATOR)
    (code,) = (row["code"] for row in csv.DictReader(Path("codes.csv").read_text().splitlines()))
    run_cli("enrolment", "redeem", code)
    interrupt_approval(node, lambda path, body: "approvals" in path)
    grant_administrator(public_key, "second.json")
    if not IS_CONTROL:
        interrupt_approval(node, lambda path, body: bool(body))
    run_cli("person", "offboard", "ann@example.org", *ADMINISTRATOR)
    approval = run_cli("enrolment", "approve", *ADMINISTRATOR)
    names = [person["name"] for person in run_json("person", "list")["persons"]]
    return "ann@example.org" not in names, f"{approval.stdout.strip()}; the persons are {names}"


run_case(run_scenario, EXPECTED)
