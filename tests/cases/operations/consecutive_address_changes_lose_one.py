"""`node set-address` runs on node 0 and, after it has exited, on node 1. Both changes must be published.

The control waits 2 s between the commands.
"""

import time

from harness import IS_CONTROL, Organization, run_case, wait_until


def run_scenario():
    alpha = Organization("alpha", node_count=3)
    time.sleep(1)
    expected = [f"localhost:{node.peer_port}" for node in alpha.nodes[:2]]
    for index, node in enumerate(alpha.nodes[:2]):
        node.run_command("node", "set-address", index, "--peer-address", expected[index], "--client-url", node.url)
        if IS_CONTROL:
            time.sleep(2)

    def list_addresses():
        return [entry["peer_address"] for entry in alpha.nodes[0].get_operator_json("/status")["nodes"][:2]]

    has_passed = wait_until(lambda: list_addresses() == expected, 5)
    return has_passed, f"published {list_addresses()} after setting {expected}"


run_case(run_scenario, "the directory has both confirmed addresses")
