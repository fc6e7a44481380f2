"""During a rolling upgrade, a node of the previous release that needs a snapshot exits at every start.

The upgraded leader sends its checkpoint in storage format 3, whatever the receiver's version. The trigger is a
follower that is down while the leader purges its log; no disk is damaged. The control upgrades no node.
Set REALMLOG_PREVIOUS_BINARY to the build of 747dab0.
"""

import os
from pathlib import Path

from harness import BINARY, IS_CONTROL, Organization, create_realm, run_case, run_cli, wait_until

PREVIOUS_BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]

EXPECTED = "the node of the previous release catches up and becomes ready"


def run_scenario():
    alpha = Organization("alpha", 3, binary=PREVIOUS_BINARY)
    realm = create_realm("project", "alpha", binary=PREVIOUS_BINARY)
    lagging_node = alpha.nodes[2]
    for node in alpha.nodes[:2]:
        node.stop_server()
        node.binary = PREVIOUS_BINARY if IS_CONTROL else BINARY
        node.start_server()
        node.wait_until_ready()
    lagging_node.stop_server()
    run_cli("post", realm, "while node 2 is down", "-c", "alpha", binary=PREVIOUS_BINARY)
    # A backup writes a checkpoint and purges the Raft log, as 256 MiB or 10 minutes of entries do.
    for node in alpha.nodes[:2]:
        node.run_command("station", "backup", f"{node.directory}.backup")
    exit_statuses = []
    for _ in range(2):
        lagging_node.start_server()
        if lagging_node.wait_until_ready(15, check=False).returncode == 0 and not wait_until(
            lagging_node.process.poll, 3
        ):
            return True, "it became ready"
        exit_statuses.append(lagging_node.process.poll())
        lagging_node.stop_server()
    last_line = Path(f"{lagging_node.directory}.log").read_text().splitlines()[-1]
    return False, f"its two starts ended with statuses {exit_statuses}: {last_line}"


run_case(run_scenario, EXPECTED)
