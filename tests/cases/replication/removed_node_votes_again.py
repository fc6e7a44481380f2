"""A removed node becomes a voter again, because the next `node join` reuses its index.

Node 2 is down when it is removed. A new server redeems a plain join token, and the removed machine boots before the
new node's first start. The control removes node 1, whose index is not the highest and is not reused.
"""

from harness import IS_CONTROL, Node, Organization, create_realm, retry_cli, run_case, run_cli, run_json

EXPECTED = "the removed node never becomes ready, and is no voter"


def run_scenario():
    alpha = Organization("alpha", 3)
    realm = create_realm("project", "alpha")
    removed_index = 1 if IS_CONTROL else 2
    first_node, removed_node = alpha.nodes[0], alpha.nodes[removed_index]
    removed_node.kill_server()
    retry_cli("node", "remove", removed_index, "--config", first_node.directory)
    run_cli("post", realm, "after the removal", "-c", "alpha")
    token = first_node.run_command("node", "invite").stdout.split()[0]
    new_index = run_json("node", "join", "--token", token, *Node("alpha-new").list_setup_options())["node_index"]
    removed_node.start_server()
    is_ready = removed_node.wait_until_ready(20, check=False).returncode == 0
    members = first_node.get_operator_json("/status")["consensus"]["members"]
    raft_id = removed_node.get_operator_json("/status")["consensus"]["raft_id"]
    is_voter = any(member["raft_id"] == raft_id and member["is_voter"] for member in members)
    page = run_cli("events", realm, "-c", "alpha", "--endpoint", removed_node.url, "--retry-timeout", "3s", check=False)
    actual = (
        f"the join got index {new_index}; removed node {removed_index} is ready: {is_ready}, is a voter: {is_voter}, "
        f"serves a post made after its removal: {'after the removal' in page.stdout}"
    )
    return not (is_ready or is_voter), actual


run_case(run_scenario, EXPECTED)
