"""After a recovery without an archive, an import on another machine must give an enrolled person no second code.

Promise: AUTH-16. A partner runs throughout. The control takes the backup after the enrolment.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case
from harness.scenarios.enrolment import Machine

ADDRESS = "dana@example.org"


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    (node,) = alpha.nodes
    create_realm("project", "beta", "alpha", is_accepted=False)
    node.run_command("station", "backup", "early.backup")
    machine = Machine("first", node)
    machine.redeem_code(machine.import_people(ADDRESS)[ADDRESS])
    assert machine.approve_people() == [ADDRESS]
    node.run_command("station", "backup", "late.backup")
    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    codes = Machine("second", node).import_people(ADDRESS)
    return not codes, f"new codes for {list(codes)}"


run_case(run_scenario, "the enrolled address gets no code")
