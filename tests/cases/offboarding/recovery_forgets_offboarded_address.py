"""A person is approved and offboarded after the backup. After the recovery, another machine gives them a new code.

Promise: AUTH-15, AUTH-16. Only a partner's copy of the revocation log survives. The current CLI or that of 0.3.0 approves,
and either offboards. In the control, the backup follows the offboardings.
"""

import itertools

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, Organization, create_realm, run_case
from harness.scenarios.enrolment import Machine


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "beta", "alpha", is_accepted=False)
    (node,) = alpha.nodes
    cases = dict(enumerate(itertools.product([BINARY, BINARY_0_3_0], repeat=2)))
    emails = [f"leaver-{index}@example.org" for index in cases]
    approvers = [Machine(f"approver-{index}", node, binary) for index, (binary, _) in cases.items()]
    codes = [machine.import_people(email)[email] for machine, email in zip(approvers, emails)]
    node.run_command("station", "backup", "early.backup")
    for index, (_, binary) in cases.items():
        approvers[index].redeem_code(codes[index])
        assert approvers[index].approve_people() == [emails[index]]
        Machine(f"offboarder-{index}", node, binary).run_command("person", "offboard", emails[index], "--wait")
    node.run_command("station", "backup", "late.backup")
    alpha.restore_backup("late.backup" if IS_CONTROL else "early.backup")
    alpha.recover_station()
    machine = Machine("new", node)
    if codes := machine.import_people(*emails):
        return False, f"new codes for {list(codes)}"
    machine.run_command("enrolment", "remove", emails[0])
    machine.redeem_code(machine.import_people(*emails)[emails[0]])
    approved = machine.approve_people()
    return approved == emails[:1], f"approved after one removal: {approved}"


run_case(run_scenario, "an offboarded address is enrolled only after `enrolment remove`")
