"""One machine approves a pending redemption of an address that another machine has enrolled and offboarded.

Promise: AUTH-15, AUTH-16. Each machine runs the current CLI or that of 0.3.0. The control offboards on the approving one.
"""

import itertools

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, create_organization, run_case
from harness.scenarios.enrolment import Machine


def run_scenario():
    (node,) = create_organization("alpha")
    for index, binaries in enumerate(itertools.product([BINARY, BINARY_0_3_0], repeat=2)):
        email = f"leaver-{index}@example.org"
        approver, other = [Machine(f"{index}-{role}", node, binary) for role, binary in zip("ab", binaries)]
        approver.redeem_code(approver.import_people(email)[email])
        other.run_command("grant", "issue", email, "-o", f"{email}.json")
        (approver if IS_CONTROL else other).run_command("person", "offboard", email)
        approver.approve_people()
    names = approver.list_person_names()
    return names == ["person"], f"the persons are {names}"


run_case(run_scenario, "no offboarded address is enrolled")
