"""A station whose nodes have all lost their data directories never shows `needs_forced_recovery`.

docs/replication.md: "as when a majority is empty or restored: The status shows `needs_forced_recovery`".
The control empties two of the three nodes.
"""

import shutil

from harness import IS_CONTROL, create_organization, run_case, run_cli, wait_until


def run_scenario():
    nodes = create_organization("alpha", 3, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    for node in nodes:
        node.stop_server()
    for node in nodes[1:] if IS_CONTROL else nodes:
        shutil.rmtree(node.data_directory)
    for node in nodes:
        node.start_server()
    is_reported = wait_until(lambda: any(node.get_replica_status().get("needs_forced_recovery") for node in nodes), 20)
    failures = [
        line for line in nodes[0].run_command("doctor", check=False).stdout.splitlines() if line.startswith("failure")
    ]
    return is_reported, f"needs_forced_recovery = {is_reported}; doctor: {failures}"


run_case(run_scenario, "needs_forced_recovery = True")
