"""A node is stopped, gets a new host with `node set-address`, and starts. Clients must accept its certificate.

The control runs `set-address` before the node stops. The case adds addresses to `lo`, so it needs its own network
namespace.
"""

import json
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, Node, run_case, run_cli, summarize_result

HOSTS = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
NEW_HOST = "192.0.2.4"


def run_scenario():
    for host in [*HOSTS, NEW_HOST]:
        subprocess.run(["ip", "address", "add", f"{host}/32", "dev", "lo"], check=True)
    run_cli("consortium", "create")
    consortium_key = json.loads(Path("consortium.json").read_text())["consortium_key"]
    nodes = [Node(f"alpha{index}") for index in range(len(HOSTS))]
    for node, host in zip(nodes, HOSTS, strict=True):
        options = [host if option == "127.0.0.1" else option for option in node.list_setup_options()]
        if node is nodes[0]:
            run_cli("init", "--consortium-key", consortium_key, "--key-directory", "keys", *options)
        else:
            run_cli("node", "join", "--token", nodes[0].run_command("node", "invite").stdout.split()[0], *options)
        node.start_server()
        node.wait_until_ready()

    moved = nodes[2]
    url = f"https://{NEW_HOST}:{moved.client_port}"
    if not IS_CONTROL:
        moved.stop_server()
    nodes[0].run_command(
        "node", "set-address", 2, "--peer-address", f"{NEW_HOST}:{moved.peer_port}", "--client-url", url
    )
    time.sleep(2)
    if IS_CONTROL:
        moved.stop_server()
    moved.start_server()
    moved.wait_until_ready()

    connection = ["--endpoint", url, "--ca-certificate", "keys/client-ca.pem", "--retry-timeout", "10s"]
    result = run_cli(
        "grant", "issue", "admin", "--root-key", "keys/root.key", "-o", "admin.json", *connection, check=False
    )
    doctor_statuses = [node.run_command("doctor", check=False).returncode for node in nodes]
    return result.returncode == 0, f"{summarize_result(result)}; doctor exits with {doctor_statuses}"


run_case(run_scenario, "a client reaches the ready node at its published URL")
