"""A repeated import enrols an offboarded person again, although this machine has seen and offboarded them.

Promise: cli.md, "Enrolment": once an import, approval or offboarding on this machine has seen a person, the address
needs `enrolment remove` to be enrolled again. The person is enrolled with `grant issue` before the first import, so the
roster gets no entry. The control imports first.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "the import of the same file after the offboarding gives no code"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nzoe@example.org\n")
    options = ["--credential", "alpha-admin.json"]

    def import_people():
        return run_json("enrolment", "import", "people.csv", "-o", "codes.csv", *options)["code_count"]

    if IS_CONTROL:
        import_people()
    run_cli("grant", "issue", "zoe@example.org", "-o", "zoe.json", *options)
    assert import_people() == 0
    run_cli("person", "offboard", "zoe@example.org", *options)
    if not import_people():
        return True, "no code"
    run_cli("enrolment", "redeem", Path("codes.csv").read_text().splitlines()[1].split(",")[2])
    return False, f"a new code, and then {run_json('enrolment', 'approve', *options)}"


run_case(run_scenario, EXPECTED)
