"""A stolen key cannot be replaced while a node still runs 0.3.0.

Promise: OPS-1. Before the upgrade, after each node's and at its end, both CLIs rotate a person's key, and that of 0.3.0
enrols a person. The control upgrades every node first.
"""

from harness import BINARY, BINARY_0_3_0, IS_CONTROL, add_person, create_organization, run_case, run_cli, run_json
from harness.scenarios.enrolment import Machine

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def is_key_replaced(name, nodes, binary):
    add_person(name, "alpha", nodes, binary=BINARY_0_3_0)
    public_key = run_json("key", "generate", f"{name}-new.json")["public_key"]
    options = ["--public-key", public_key, "-o", f"{name}.bundle", *ADMINISTRATOR]
    if run_cli("person", "rotate-key", name, *options, binary=binary, check=False).returncode:
        return False
    run_cli("key", "install", f"{name}-new.json", f"{name}.bundle")
    paths = f"{name}.json", f"{name}-new.json"
    return [run_cli("grant", "list", "--credential", path, check=False).returncode for path in paths] == [3, 0]


def run_scenario():
    nodes = create_organization("alpha", 3, binary=BINARY if IS_CONTROL else BINARY_0_3_0)
    machine, failures = Machine("administrator", nodes[0], BINARY_0_3_0), []
    for step, node in enumerate([None, *nodes]):
        if node:
            node.binary = BINARY
            node.restart_server()
        binaries = {f"current-{step}": BINARY, f"earlier-{step}": BINARY_0_3_0}
        failures += [name for name, binary in binaries.items() if not is_key_replaced(name, nodes, binary)]
        email = f"person-{step}@example.org"
        machine.redeem_code(machine.import_people(email)[email])
        if machine.approve_people() != [email]:
            failures.append(email)
    return not failures, f"failures: {failures}"


run_case(run_scenario, "each rotation ends the old key and the new one works, and each enrolment succeeds")
