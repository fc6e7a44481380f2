"""A person redeems a code and is approved after the backup, and the station is recovered before they fetch the grant.

The archive returns the grant, so no import gives them a new code. `enrolment redeem` must name a remedy that works.
In the control, the backup follows the approval.
"""

import re
from pathlib import Path

from harness import IS_CONTROL, Organization, run_case, run_cli, summarize_result

EMAIL = "carol@example.org"


def run_scenario():
    alpha = Organization("alpha")
    node, endpoints = alpha.nodes[0], alpha.list_endpoint_options()
    node.stop_server()
    Path("archive").mkdir()
    with open(node.directory / "node.toml", "a") as config_file:
        config_file.write(f'[archive]\ndirectory = "{Path("archive").absolute()}"\n')
    node.start_server()
    node.wait_until_ready()
    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", "-c", "alpha-admin")
    code = Path("codes.csv").read_text().splitlines()[1].split(",")[2]
    node.run_command("station", "backup", "early.backup")
    run_cli("enrolment", "redeem", code, "-o", "carol.json", *endpoints)
    run_cli("enrolment", "approve", "-c", "alpha-admin")
    # Without partners, this wait archives the control log.
    run_cli("grant", "revoke", "alpha", "--wait", "-c", "alpha-admin")
    node.run_command("station", "backup", "late.backup")

    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    redemption = run_cli("enrolment", "redeem", code, "-o", "carol.json", *endpoints, check=False)
    if match := re.search(r"person rotate-key` with public key (\w+)", redemption.stderr):
        run_cli("person", "rotate-key", EMAIL, "--public-key", match[1], "-o", "bundle.json", "-c", "alpha-admin")
        run_cli("key", "install", "carol.json", "bundle.json")
    read = run_cli("realm", "list", "--credential", "carol.json", *endpoints, check=False)
    return read.returncode == 0, f"redeem: {summarize_result(redemption)}; read: {summarize_result(read)}"


run_case(run_scenario, "the approved person can read")
