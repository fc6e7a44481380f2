"""All three nodes move to new peer ports, and each runs `node set-address` for itself.

Promise: FED-12. In the control, node 0 publishes all addresses, as operations.md now prescribes.
"""

import time

from harness import IS_CONTROL, Organization, allocate_port, run_case


def run_scenario():
    alpha = Organization("alpha", node_count=3)
    alpha.stop_servers()
    for node in alpha.nodes:
        path, port = node.directory / "node.toml", allocate_port()
        path.write_text(path.read_text().replace(f":{node.peer_port}", f":{port}"))
        node.peer_port = port
    alpha.start_servers()

    for index, node in enumerate(alpha.nodes):
        addresses = ["--peer-address", f"127.0.0.1:{node.peer_port}", "--client-url", node.url]
        (alpha.nodes[0] if IS_CONTROL else node).run_command("node", "set-address", index, *addresses)
        time.sleep(2)
    status = alpha.nodes[0].wait_until_ready(30, check=False).returncode
    return status == 0, f"`node status --wait 30` exits with {status}"


run_case(run_scenario, "the station is ready within 30 s")
