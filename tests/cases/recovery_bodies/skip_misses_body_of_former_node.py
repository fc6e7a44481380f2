"""`accept-transfer --skip-bodies` loses a body that a running node of the former station holds.

The former station has lost two of its three nodes and restarted the third, so it cannot sign. `--control` stops no node and skips nothing.
"""

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_organization,
    create_realm,
    find_leader,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    commit_transfers_before_copy()
    former_nodes = create_organization("alpha", 3)
    (target,), (relay,) = map(create_organization, ["beta", "gamma"])
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    run_cli("post", "project/private", "only at alpha", "-c", "alpha")
    acceptance = ["station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.directory]
    retry_cli(*acceptance)
    target.stop_server()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    head_path, leader = f"/realms/{realm}/head", find_leader(former_nodes)
    head = leader.get_operator_json(head_path)
    for node in [*former_nodes, relay]:
        wait_until(lambda: node.get_operator_json(head_path) == head, 30, f"{node.directory} applies the transfer")
    if not IS_CONTROL:
        for node in former_nodes:
            if node is not leader:
                node.kill_server()
        leader.stop_server()
        leader.start_server()
        retry_cli("node", "status", "--config", leader.directory)
    target.start_server()
    target.wait_until_ready()
    if not IS_CONTROL:
        retry_cli(*acceptance, "--skip-bodies", timeout_seconds=60)
    run_cli("post", realm, "after the transfer", "-c", "gamma", "--retry-timeout", "120s")
    options = ["--realm", realm, "--bodies", "-o", "beta.audit", "--config", target.directory]
    absent_count = run_json("audit", "export", *options)["omitted_body_count"]
    return absent_count == 0, f"the new station lacks {absent_count} bodies"


run_case(run_scenario, "the new station has all bodies")
