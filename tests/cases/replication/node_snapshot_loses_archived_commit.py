"""A block-level snapshot of one node of three must not reuse a position that the archive holds.

Node 2 and the partner are down while nodes 0 and 1 commit. Node 1 is then rolled back, and starts with node 2 while
node 0 is down. `--control` leaves out the rollback, and the station must then continue.
"""

import json

from harness import IS_CONTROL, create_archive_table, retry_cli, run_case, wait_for_manifest
from harness.scenarios.node_snapshot import NodeSnapshot

MARKER = "CONFIRMED-MARKER"


def run_scenario():
    snapshot = NodeSnapshot('[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive"))
    snapshot.partner.stop_server()
    confirmed = json.loads(retry_cli("post", snapshot.realm, MARKER, "-c", "alpha", "--json").stdout)
    wait_for_manifest(MARKER)
    later = snapshot.post_after_rollback("alpha")
    has_halted = any("has been rolled back; halting" in node.read_log() for node in snapshot.nodes[1:])
    description = f"receipts at {confirmed['cursor']} and {later and later['cursor']}; {has_halted=}"
    if IS_CONTROL:
        return bool(later) and later["cursor"] != confirmed["cursor"] and not has_halted, description
    return not later and has_halted, description


run_case(run_scenario, "the position of the archived post gets no second receipt")
