"""A person redeems a code before the backup, and is approved and offboarded after it. The station is then recovered.

Another administrator's `enrolment approve` must not enrol them again. In the control, the backup follows the
offboarding.
"""

from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json

EMAIL = "carol@example.org"


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "beta", "alpha", is_accepted=False)
    node, endpoints = alpha.nodes[0], alpha.list_endpoint_options()
    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", "-c", "alpha-admin")
    code = Path("codes.csv").read_text().splitlines()[1].split(",")[2]
    run_cli("enrolment", "redeem", code, "-o", "carol.json", *endpoints)
    node.run_command("station", "backup", "early.backup")
    run_cli("enrolment", "approve", "-c", "alpha-admin")
    run_cli("person", "offboard", EMAIL, "--wait", "-c", "alpha-admin")
    node.run_command("station", "backup", "late.backup")

    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    run_cli("grant", "issue", "second", "--root-key", alpha.root_key_path, "-o", "second.json", *endpoints)
    result = run_json("enrolment", "approve", "--credential", "second.json", *endpoints)
    return not result["approved"], str(result)


run_case(run_scenario, "nobody is approved")
