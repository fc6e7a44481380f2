"""`accept-transfer --skip-bodies` waits for a former node that holds no absent body, and `doctor` says that it holds some.

station-operations.md: the skip "waits for a running node of the former station that holds a body". That node stopped
before the new station's invitation and the private circle. With `--control` it stops between the two.
"""

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_organization,
    create_realm,
    find_leader,
    get_doctor_line,
    invite_person,
    retry_cli,
    run_case,
    run_cli,
    wait_until,
)

MARKER = "CONFIRMED-MARKER"


def run_scenario():
    commit_transfers_before_copy()
    former_nodes = create_organization("alpha", 3)
    (target,), (relay,) = map(create_organization, ["beta", "gamma"])
    realm = create_realm("project", "alpha", "gamma")
    head_path, leader = f"/realms/{realm}/head", find_leader(former_nodes)
    survivor = next(node for node in former_nodes if node is not leader)

    def wait_for_head(node):
        head = leader.get_operator_json(head_path)
        wait_until(lambda: node.get_operator_json(head_path) == head, 30, f"{node.directory} reaches the head")

    if IS_CONTROL:
        invite_person("beta", "project", "alpha")
    wait_for_head(survivor)
    survivor.stop_server()
    if not IS_CONTROL:
        invite_person("beta", "project", "alpha")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    run_cli("post", "project/private", MARKER, "-c", "alpha")
    acceptance = ["station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.directory]
    retry_cli(*acceptance)
    target.stop_server()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    wait_for_head(relay)
    for node in former_nodes:
        node.kill_server()
    survivor.start_server()
    retry_cli("node", "status", "--config", survivor.directory)
    target.start_server()
    target.wait_until_ready()
    retry_cli(*acceptance, "--skip-bodies", timeout_seconds=60)
    post = run_cli("post", realm, "after the transfer", "-c", "gamma", "--retry-timeout", "45s", check=False)
    if post.returncode:
        finding = get_doctor_line(target, "realms")
        return False, f"the takeover waits: {finding}"
    return True, "the new station takes commits"


run_case(run_scenario, "the takeover ends, since no running node holds the absent body")
