"""A server is lost, a new one joins, and `node remove` for the lost one runs on it while it copies the data.

If the command succeeds, the three remaining nodes must tolerate one restart. The control first waits until the new
node is ready.
"""

import os
import time

from harness import IS_CONTROL, Node, Organization, create_realm, run_case, run_cli, summarize_result


def run_scenario():
    alpha = Organization("alpha", node_count=3)
    for node in alpha.nodes:
        node.stop_server()
        with open(node.directory / "node.toml", "a") as config_file:
            config_file.write("[storage]\ncheckpoint_interval_seconds = 2\n")
        node.start_server()
        node.wait_until_ready()
    realm = create_realm("project", "alpha")
    lines = "".join(os.urandom(50_000).hex() + "\n" for _ in range(1500))
    run_cli("post", realm, "--lines", "--file", "-", "-c", "alpha", input=lines)
    # Two checkpoint intervals remove those entries from the log, so the new node needs a snapshot.
    time.sleep(6)

    alpha.nodes[2].kill_server()
    time.sleep(2)
    new_node = Node("alpha3")
    token = alpha.nodes[0].run_command("node", "invite").stdout.split()[0]
    run_cli("node", "join", "--token", token, *new_node.list_setup_options())
    new_node.start_server()
    new_node.wait_until_listening()
    if IS_CONTROL:
        new_node.wait_until_ready()
    removal = new_node.run_command("node", "remove", 2, check=False)
    new_node.wait_until_ready()
    if removal.returncode:
        new_node.run_command("node", "remove", 2)
    time.sleep(5)

    status = alpha.nodes[0].get_operator_json("/status")
    listed = [address["index"] for address in status["nodes"]]
    voters = [member["node_index"] for member in status["consensus"]["members"] if member["is_voter"]]
    doctor_status = alpha.nodes[0].run_command("doctor", check=False).returncode
    alpha.nodes[1].stop_server()
    post = run_cli("post", realm, "during a restart", "-c", "alpha", "--retry-timeout", "10s", check=False)
    return post.returncode == 0, (
        f"node remove exits with {removal.returncode} and doctor with {doctor_status}; listed nodes {listed}, "
        f"voters {sorted(voters)}; post: {summarize_result(post)}"
    )


run_case(run_scenario, "the station commits while one of its three listed nodes is stopped")
