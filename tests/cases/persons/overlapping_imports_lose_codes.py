"""Two overlapping `enrolment import` commands both succeed, and the codes of one can be redeemed but never approved.

The control runs them one after the other.
"""

from pathlib import Path

from harness import BINARY, IS_CONTROL, Organization, run_case, run_cli, run_json, start_process

EXPECTED = "a person of each successful import can redeem their code and is approved"
ADMINISTRATOR_OPTIONS = ["-c", "alpha-admin"]


def write_people(name, person_count):
    Path(f"{name}.csv").write_text("email\n" + "".join(f"{name}{index}@example.org\n" for index in range(person_count)))
    return ["enrolment", "import", f"{name}.csv", "-o", f"{name}-codes.csv", *ADMINISTRATOR_OPTIONS]


def run_scenario():
    alpha = Organization("alpha")
    run_cli(*write_people("earlier", 4000))
    imports = {}
    for name in ("sales", "finance"):
        imports[name] = start_process([BINARY, *write_people(name, 10)], "import.log")
        if IS_CONTROL:
            imports[name].wait()
    successful_names = [name for name, process in imports.items() if process.wait() == 0]
    for name in successful_names:
        code = Path(f"{name}-codes.csv").read_text().splitlines()[1].split(",")[2]
        run_cli("enrolment", "redeem", code, *alpha.list_endpoint_options())
    approved = run_json("enrolment", "approve", *ADMINISTRATOR_OPTIONS)["approved"]
    return len(approved) == len(
        successful_names
    ), f"the imports {successful_names} succeeded and their codes were redeemed; approved: {approved}"


run_case(run_scenario, EXPECTED)
