"""`person offboard EMAIL` does not find a person by the address that the imported file has, if that has capitals.

Promise: cli.md, "Enrolment": the address "becomes the person's name". `enrolment approve` accepts the same spelling.
The control's file has the address in lower case.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "`invite` and `person offboard` accept the file's address"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    options = ["--credential", "alpha-admin.json"]
    address = "zoe.ito@example.org" if IS_CONTROL else "Zoe.Ito@example.org"
    Path("people.csv").write_text(f"email\n{address}\n")
    run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *options)
    run_cli("enrolment", "redeem", Path("codes.csv").read_text().splitlines()[1].split(",")[2])
    run_cli("enrolment", "approve", address, *options)
    statuses = [
        run_cli("invite", address, "project", check=False).returncode,
        run_cli("person", "offboard", address, *options, check=False).returncode,
    ]
    return statuses == [0, 0], f"exit statuses: {statuses}"


run_case(run_scenario, EXPECTED)
