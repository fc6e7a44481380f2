"""A key that is installed first on a node that was down makes that node's outdated address list the current one.

Node 2 is down while node 1 moves to another port. The operator then rotates the key with `install-key --local`,
node 2 first and the leader last. The control starts node 2 only after the other nodes have the key.
"""

import time

from harness import IS_CONTROL, Organization, allocate_port, create_realm, run_case

EXPECTED = "both organizations still list node 1's new address, and doctor exits with status 0"


def run_scenario():
    alpha, beta = Organization("alpha", 3), Organization("beta")
    create_realm("project", "alpha", "beta", is_accepted=False)
    first_node, moved_node, stopped_node = alpha.nodes
    stopped_node.stop_server()
    old_address, new_address = f"127.0.0.1:{moved_node.peer_port}", f"127.0.0.1:{allocate_port()}"
    first_node.run_command("node", "set-address", 1, "--peer-address", new_address, "--client-url", moved_node.url)
    time.sleep(1)
    moved_node.stop_server()
    config_path = moved_node.directory / "node.toml"
    config_path.write_text(config_path.read_text().replace(old_address, new_address))
    moved_node.start_server()
    moved_node.wait_until_ready()

    key_path = alpha.certify_key()
    stopped_node.run_command("station", "install-key", key_path, "--local")
    if not IS_CONTROL:
        stopped_node.start_server()
        time.sleep(2)
    for node in sorted(alpha.nodes[:2], key=lambda node: node.get_operator_json("/status")["is_leader"]):
        node.run_command("station", "install-key", key_path, "--local")
    if IS_CONTROL:
        stopped_node.start_server()
    time.sleep(20)
    has_new_address = [
        new_address in node.run_command("consortium", "list").stdout for node in (first_node, beta.nodes[0])
    ]
    doctor = first_node.run_command("doctor", check=False)
    failures = [line for line in doctor.stdout.splitlines() if line.startswith("failure")]
    return all(
        has_new_address
    ) and not failures, f"alpha and beta list the new address: {has_new_address}; doctor: {failures}"


run_case(run_scenario, EXPECTED)
