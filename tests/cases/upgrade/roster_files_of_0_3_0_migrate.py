"""What version 0.3.0 kept in an administrator's home directory is in the station after the upgrade.

The file has an entry in each state. Another machine has enrolled and offboarded one of its addresses, and one
offboarding is unfinished. The control leaves out that address.
"""

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, create_organization, run_case, run_cli
from harness.scenarios.enrolment import Machine

NAMES = "invited", "redeemed", "approved", "offboarded", "elsewhere"
EMAILS = {name: f"{name}@example.org" for name in NAMES[: -1 if IS_CONTROL else None]}
ISSUED_EMAIL = "issued@example.org"


def run_scenario():
    (node,) = create_organization("alpha", binary=BINARY_0_3_0)
    machine, other = Machine("first", node, BINARY_0_3_0), Machine("other", node, BINARY_0_3_0)
    codes = machine.import_people(*EMAILS.values())
    for name in ("approved", "offboarded"):
        machine.redeem_code(codes[EMAILS[name]])
    machine.approve_people()
    machine.redeem_code(codes[EMAILS["redeemed"]])
    machine.run_command("person", "offboard", EMAILS["offboarded"])
    machine.run_command("grant", "issue", ISSUED_EMAIL, "-o", "issued.json")
    person_id = run_cli("whoami", "--credential", "issued.json").stdout.partition("@")[0]
    machine.run_command("person", "offboard", ISSUED_EMAIL, "--keep-memberships")
    if not IS_CONTROL:
        machine.redeem_code(codes[EMAILS["elsewhere"]])
        other.run_command("grant", "issue", EMAILS["elsewhere"], "-o", "elsewhere.json")
        other.run_command("person", "offboard", EMAILS["elsewhere"])
    statuses = machine.list_statuses()

    node.binary = machine.binary = BINARY
    node.restart_server()
    checks = {"statuses": machine.list_statuses() == statuses}
    checks["offboarding"] = machine.run_json("person", "offboard", person_id)["has_left_all_realms"]
    new_machine = Machine("new", node)
    checks["replicated statuses"] = new_machine.list_statuses() == statuses
    invited = EMAILS["invited"]
    checks["codes"] = new_machine.import_people(*EMAILS.values(), ISSUED_EMAIL) == {invited: codes[invited]}
    checks["approval"] = new_machine.approve_people() == [EMAILS["redeemed"]]
    new_machine.run_command("enrolment", "remove", EMAILS["offboarded"])
    checks["removal"] = list(machine.import_people(EMAILS["offboarded"])) == [EMAILS["offboarded"]]
    return all(checks.values()), checks


run_case(run_scenario, "every entry keeps its state and its code, and no offboarded address is enrolled")
