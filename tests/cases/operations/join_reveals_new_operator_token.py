"""A join token that was created with a replaced operator token returns the new one, until the node restarts.

Promise: station-operations.md, "After the theft of a node or its key". The control restarts the node before the join.
"""

from pathlib import Path

from harness import IS_CONTROL, Node, Organization, run_case, run_cli

EXPECTED = "only a join token that was created with the new operator token returns it"
NEW_TOKEN = "0123456789abcdef" * 4


def receives_new_token(join_token, directory):
    run_cli("node", "join", "--token", join_token, *Node(directory).list_setup_options(), check=False)
    path = Path(directory, "identity/operator.token")
    return path.exists() and NEW_TOKEN in path.read_text()


def restart_node(node):
    node.stop_server()
    node.start_server()
    node.wait_until_ready()


def run_scenario():
    (node,) = Organization("alpha").nodes
    old_join_token = node.run_command("node", "invite").stdout.split()[0]
    (node.directory / "identity/operator.token").write_text(NEW_TOKEN)
    if IS_CONTROL:
        restart_node(node)
    is_revealed = receives_new_token(old_join_token, "first-joiner")
    restart_node(node)
    can_join = receives_new_token(node.run_command("node", "invite").stdout.split()[0], "second-joiner")
    return can_join and not is_revealed, f"returned for the old token: {is_revealed}, for the new one: {can_join}"


run_case(run_scenario, EXPECTED)
