"""An import gives a code to an account that its directory export marks as suspended. The control has no such row."""

from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json, summarize_result

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def run_scenario():
    create_organization("alpha")
    rows = ["Email Address [Required],Status [READ ONLY]", "ada@example.org,Active"]
    Path("people.csv").write_text("\n".join(rows if IS_CONTROL else [*rows, "bob@example.org,Suspended"]))
    command = ["enrolment", "import", "people.csv", "-o", "codes.csv", *ADMINISTRATOR]
    result = run_cli(*command)
    if "bob@" in Path("codes.csv").read_text() or ("bob@" in result.stderr) == IS_CONTROL:
        return False, summarize_result(result)
    code_count = run_json(*command, "--include-inactive")["code_count"]
    return code_count == (1 if IS_CONTROL else 2), f"{code_count} codes with --include-inactive"


run_case(run_scenario, "the suspended account is named, and gets a code only with --include-inactive")
