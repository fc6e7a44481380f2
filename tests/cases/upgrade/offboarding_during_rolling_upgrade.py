"""While a node still runs 0.3.0, an offboarding revokes the person's keys and does not report success.

Its repetition after the upgrade finishes. The control upgrades every node first.
"""

import json

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    create_organization,
    get_person_reference,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
)

ADMINISTRATOR = ["--credential", "alpha-admin.json"]


def upgrade_nodes(nodes):
    for node in nodes:
        node.binary = BINARY
        node.restart_server()


def run_scenario():
    nodes = create_organization("alpha", 3, binary=BINARY_0_3_0)
    person_id = get_person_reference("alpha").partition("@")[0]
    upgrade_nodes(nodes if IS_CONTROL else nodes[:2])
    first = run_cli("person", "offboard", "person", *ADMINISTRATOR, check=False)
    read_status = run_cli("realm", "list", check=False).returncode
    upgrade_nodes(nodes[2:])
    report = json.loads(retry_cli("--json", "person", "offboard", person_id, *ADMINISTRATOR).stdout)
    is_reported = IS_CONTROL or (first.returncode != 0 and "after the upgrade" in first.stderr)
    has_passed = is_reported and read_status == 3 and report["has_left_all_realms"]
    return has_passed, f"{summarize_result(first)}; the person's read exited with {read_status}; {report}"


run_case(run_scenario, "the keys are revoked at once, and the repetition finishes")
