"""`enrolment remove` prints "removed the code" for a person who never had one.

The offboarding of a person whom `grant issue` enrolled records them in the roster. The control imports the person.
"""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli

EMAIL = "zoe@example.org"
ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    create_organization("alpha", worker_threads=None)
    if IS_CONTROL:
        Path("people.csv").write_text(f"email\n{EMAIL}\n")
        run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *ADMINISTRATOR)
    else:
        run_cli("grant", "issue", EMAIL, "-o", "zoe.json", *ADMINISTRATOR)
        run_cli("person", "offboard", EMAIL, *ADMINISTRATOR)
    output = run_cli("enrolment", "remove", EMAIL, *ADMINISTRATOR).stdout
    return ("removed the code" in output) == IS_CONTROL, output


run_case(run_scenario, "the output names a code only if the person had one")
