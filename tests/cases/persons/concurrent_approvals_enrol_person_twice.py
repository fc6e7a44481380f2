"""Two administrators have each given one address a code. Their approvals enrol two persons, or one after an offboarding.

Promise: AUTH-15, AUTH-16. The second approval runs whole before a write of the first, or after its end. The first may
lose all responses from that write on. Both are repeated, before and after the person's offboarding. The second also
runs the 0.3.0 CLI, which does not read the roster. The control approves one after the other.
"""

import functools
import itertools

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, FaultProxy, create_organization, run_case, run_cli
from harness.scenarios.enrolment import Machine

EXPECTED = "exactly one person has the address until their offboarding, and none afterwards"
WRITE_PATHS = [None] if IS_CONTROL else ["/v1/roster", "/v1/control/events", "/v1/enrolments/approvals", None]


def count_persons(node, email, held_path, fault, binary):
    """Return the number of persons after the approvals, after their repetition, and after the offboarding."""
    machines = first, second = Machine("first", node), Machine(f"second-{email}", node, binary, "second.json")
    codes = [machine.import_people(email)[email] for machine in machines]
    for machine, code in zip(machines, codes, strict=True):
        machine.redeem_code(code)
    approve_second = functools.cache(lambda: second.run_command("enrolment", "approve", check=False))

    def select_fault(path, body):
        if path == held_path:
            approve_second()
        return fault if approve_second.cache_info().currsize else None

    def repeat_approvals():
        for machine in machines:
            machine.approve_people()
        return first.list_person_names().count(email)

    options = ["--endpoint", FaultProxy(node, select_fault).url, "--retry-timeout", "1s"]
    first.run_command("enrolment", "approve", *options, check=False)
    approve_second()
    counts = [first.list_person_names().count(email), repeat_approvals()]
    first.run_command("person", "offboard", email, check=False)
    return [*counts, repeat_approvals()]


def run_scenario():
    (node,) = create_organization("alpha")
    run_cli("grant", "issue", "second", "--root-key", "alpha-keys/root.key", "-o", "second.json")
    cases = enumerate(itertools.product(WRITE_PATHS, [None, "drop_response"], [BINARY, BINARY_0_3_0]))
    counts = {case: count_persons(node, f"zoe-{index}@example.org", *case) for index, case in cases}
    failures = {case: observed for case, observed in counts.items() if observed != [1, 1, 0]}
    return not failures, f"failures: {failures}"


run_case(run_scenario, EXPECTED)
