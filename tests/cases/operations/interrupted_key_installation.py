"""A new station key reaches only one follower, which is then lost. The control installs it on all nodes.

`doctor` must report the incomplete installation, and `node remove` and `install-key` must be able to end it.
"""

import signal

from harness import IS_CONTROL, Organization, retry_cli, run_case, summarize_result, wait_until


def is_key_reported(node):
    lines = node.run_command("doctor", check=False).stdout.splitlines()
    return any(line.startswith("failure") and "install-key" in line for line in lines)


def lose_follower_with_key(organization):
    """Return the lost node, the key file and whether `doctor` was right, or `None` if an election has interfered."""
    get_health = lambda node: node.get_operator_json("/status")["consensus"]["health"]
    key_path = organization.certify_key()
    health = get_health(organization.nodes[2])
    lost_node = organization.nodes[1 if health["leader"] == 2 else 2]
    lost_node.run_command("station", "install-key", key_path, *([] if IS_CONTROL else ["--local"]))
    is_reported = wait_until(lambda: all(is_key_reported(node) != IS_CONTROL for node in organization.nodes), 30)
    is_same_term = health["leader"] is not None and get_health(lost_node)["term"] == health["term"]
    lost_node.kill_server()
    return (lost_node, key_path, is_reported) if is_same_term else None


def run_scenario():
    for name in ("alpha", "beta", "gamma"):
        organization = Organization(name, node_count=3)
        if result := lose_follower_with_key(organization):
            break
        organization.stop_servers(signal.SIGKILL)
    lost_node, key_path, is_reported = result
    nodes = [node for node in organization.nodes if node is not lost_node]

    removal = nodes[0].run_command("node", "remove", organization.nodes.index(lost_node), check=False)
    installation = nodes[0].run_command("station", "install-key", key_path, check=False)
    is_repaired = installation.returncode == 0 and wait_until(
        lambda: all(node.run_command("doctor", check=False).returncode == 0 for node in nodes), 30
    )
    retry_cli("realm", "create", "project", "-c", name)
    return is_reported and is_repaired, (
        f"doctor is right: {is_reported}; node remove: {summarize_result(removal)}; "
        f"install-key: {summarize_result(installation)}; repaired: {is_repaired}"
    )


run_case(run_scenario, "doctor fails on each node, and passes after `node remove` and `install-key`")
