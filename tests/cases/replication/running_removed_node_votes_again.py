"""A removed node that was never stopped becomes a voter again when a join reuses its index.

The control stops the removed node before the join.
"""

from harness import IS_CONTROL, Node, Organization, retry_cli, run_case, run_cli, wait_until

EXPECTED = "the removed node is no voter, and the new node becomes one"


def list_voters(node):
    members = node.get_operator_json("/status")["consensus"]["members"]
    return sorted(member["node_index"] for member in members if member["is_voter"])


def run_scenario():
    alpha = Organization("alpha", 3)
    first_node, removed_node, new_node = alpha.nodes[0], alpha.nodes[2], Node("alpha-new")
    retry_cli("node", "remove", 2, "--config", first_node.directory)
    assert wait_until(lambda: list_voters(first_node) == [0, 1], 30)
    if IS_CONTROL:
        removed_node.stop_server()
    token = first_node.run_command("node", "invite").stdout.split()[0]
    run_cli("node", "join", "--token", token, *new_node.list_setup_options())
    is_voter = wait_until(lambda: 2 in list_voters(first_node), 15)
    new_node.start_server()
    is_ready = new_node.wait_until_ready(check=False).returncode == 0
    return is_ready and not is_voter, f"the removed node is a voter: {is_voter}; the new node is ready: {is_ready}"


run_case(run_scenario, EXPECTED)
