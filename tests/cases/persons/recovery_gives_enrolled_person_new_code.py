"""Without an archive, a recovery loses three enrolments, and an import gives their addresses codes for second ids.

Promise: AUTH-16. One address is imported before the backup, one after it, and one gets its grant from `grant issue`.
A fourth is imported and never approved. The control takes the backup after the enrolments.
"""

from harness import IS_CONTROL, Organization, run_comparison_case
from harness.scenarios.enrolment import Machine

EMAILS = EARLY, LATE, DIRECT, INVITED = [f"{name}@example.org" for name in ("early", "late", "direct", "invited")]


def run_scenario():
    alpha = Organization("alpha")
    (node,) = alpha.nodes
    machine = Machine("administrator", node)
    machine.import_people(EARLY)
    node.run_command("station", "backup", "early.backup")
    machine.run_command("grant", "issue", DIRECT, "-o", "direct.json")
    codes = machine.import_people(*EMAILS)
    for email in (EARLY, LATE):
        machine.redeem_code(codes[email])
    assert machine.approve_people() == [EARLY, LATE]
    node.run_command("station", "backup", "late.backup")
    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()

    # The first command returns the enrolments to the station, which then knows them for every machine.
    new_codes = [list(it.import_people(*EMAILS)) for it in (machine, Machine("other", node))]
    statuses = [machine.list_statuses().get(email) for email in (EARLY, LATE)]
    if not IS_CONTROL:
        for email in (EARLY, LATE, DIRECT):
            machine.run_command("enrolment", "remove", email)
    new_codes.append(list(machine.import_people(*EMAILS)))
    expected_codes = [[INVITED], [INVITED], [INVITED] if IS_CONTROL else EMAILS]
    return (expected_codes, ["approved" if IS_CONTROL else "lost"] * 2), (new_codes, statuses)


run_comparison_case(run_scenario)
