"""`enrolment remove` does not revoke an expired person whom `grant issue` enrolled, so a renewal gives their address two ids.

Promise: AUTH-16. The control offboards the person first.
"""

import json

from harness import IS_CONTROL, create_organization, run_comparison_case, wait_until
from harness.scenarios.enrolment import Machine

EMAIL = "zoe@example.org"


def run_scenario():
    (node,) = create_organization("alpha")
    machine = Machine("administrator", node)
    machine.run_command("grant", "issue", EMAIL, "-o", "expired.json", "--lifetime", "5s")
    if IS_CONTROL:
        machine.run_command("person", "offboard", EMAIL)
    wait_until(lambda: EMAIL not in machine.list_person_names(), 30, "the end of the grant")
    machine.run_command("enrolment", "remove", EMAIL)
    machine.redeem_code(machine.import_people(EMAIL)[EMAIL])
    machine.approve_people()
    renewal = machine.run_command("--json", "grant", "renew", "expired.json", "--lifetime", "1h", check=False)
    error_code = renewal.returncode and json.loads(renewal.stderr)["error"]["code"]
    return ("grant_revoked", 1), (error_code, machine.list_person_names().count(EMAIL))


run_comparison_case(run_scenario)
