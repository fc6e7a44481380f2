"""An earlier release approves and offboards a person after its backup. After a recovery, an import gives a new code.

Promise: AUTH-15, AUTH-16. The roster file has the form of version 0.2.0, which recorded neither step. In the control,
the backup follows the offboarding.
"""

import json

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, Organization, run_case
from harness.scenarios.enrolment import Machine

EMAIL = "carol@example.org"
LATER_FIELDS = "approval_attempt", "is_grant_confirmed", "enrolled_person"


def run_scenario():
    alpha = Organization("alpha", binary=BINARY_0_3_0)
    (node,) = alpha.nodes
    machine = Machine("administrator", node, BINARY_0_3_0)
    code = machine.import_people(EMAIL)[EMAIL]
    node.run_command("station", "backup", "early.backup")
    machine.redeem_code(code)
    machine.approve_people()
    machine.run_command("person", "offboard", EMAIL)
    node.run_command("station", "backup", "late.backup")
    (path,) = (machine.home_directory / "enrolment").glob("*.json")
    entry = json.loads(path.read_text())[EMAIL]
    path.write_text(json.dumps({EMAIL: {name: value for name, value in entry.items() if name not in LATER_FIELDS}}))
    node.binary = machine.binary = BINARY
    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station("--skip-revocations")
    codes, status = machine.import_people(EMAIL), machine.list_statuses()[EMAIL]
    return not codes and status == ("approved" if IS_CONTROL else "lost"), f"{len(codes)} new codes; status {status}"


run_case(run_scenario, "the offboarded person gets no code")
