"""`accept-transfer --skip-bodies` waits for a former node without the absent body if the transfer's key is retired.

That node stopped before the new station's invitation. `--control` omits the key rotation.
"""

import time

from harness import (
    IS_CONTROL,
    certify_key,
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

    key_path = certify_key(leader, "alpha")
    wait_for_head(survivor)
    survivor.stop_server()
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
    target.start_server()
    target.wait_until_ready()
    wait_until(lambda: "has imported" in (get_doctor_line(target, "realms") or ""), 60, "beta begins the import")
    for node in [] if IS_CONTROL else former_nodes:
        node.run_command("station", "install-key", key_path, "--local")
    survivor.start_server()
    retry_cli("node", "status", "--config", survivor.directory)
    # The skip ignores a node to which beta has not connected yet.
    time.sleep(5)
    retry_cli(*acceptance, "--skip-bodies")
    post = run_cli("post", realm, "after the transfer", "-c", "gamma", "--retry-timeout", "30s", check=False)
    if post.returncode:
        finding = get_doctor_line(target, "realms")
        return False, f"the takeover waits: {finding}"
    return True, "the new station takes commits"


run_case(run_scenario, "the takeover ends, since no running node holds the absent body")
