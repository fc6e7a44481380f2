"""A stolen code is redeemed before the backup and removed after it. A routine approval after the recovery enrols it.

Promise: AUTH-16. Only a partner's copy of the revocation log survives. In the control, the backup follows the removal.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli
from harness.scenarios.enrolment import Machine

EMAIL = "dana@example.org"


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "beta", "alpha", is_accepted=False)
    machine = Machine("administrator", alpha.nodes[0])
    code = machine.import_people(EMAIL)[EMAIL]
    machine.redeem_code(code)
    alpha.nodes[0].run_command("station", "backup", "early.backup")
    machine.run_command("enrolment", "remove", EMAIL)
    run_cli("grant", "revoke", "alpha", "--wait", "-c", "alpha-admin")
    alpha.nodes[0].run_command("station", "backup", "late.backup")
    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    observed = (
        machine.approve_people(),
        machine.redeem_code(code, check=False).returncode,
        list(machine.import_people(EMAIL)),
    )
    return observed == ([], 3, [EMAIL]), f"approved, redemption status and new codes: {observed}"


run_case(run_scenario, "the removed code is refused and not approved, and the person gets a new one")
