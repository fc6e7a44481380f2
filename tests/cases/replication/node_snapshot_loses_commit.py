"""A block-level snapshot of one node of three must not reuse a position that a partner has seen.

Node 2 is down while nodes 0 and 1 commit. Node 1 is then rolled back, and starts with node 2 while node 0 is down.
`--control` leaves out the rollback, and the station must then continue.
"""

import json

from harness import IS_CONTROL, find_leader, read_body_status, recover_station, retry_cli, run_case, wait_until
from harness.scenarios.node_snapshot import NodeSnapshot


def run_scenario():
    snapshot = NodeSnapshot()
    confirmed = json.loads(retry_cli("post", snapshot.realm, "confirmed", "-c", "alpha", "--json").stdout)
    read_status = lambda context: read_body_status(snapshot.realm, confirmed["event_id"], context)
    wait_until(lambda: read_status("beta") == "available", 20, "the partner serves the post")
    later = snapshot.post_after_rollback("alpha")
    description = f"receipts at {confirmed['cursor']} and {later and later['cursor']}"
    if IS_CONTROL or later:
        return bool(later) and later["cursor"] != confirmed["cursor"], description
    leader = find_leader(snapshot.nodes[1:])
    leader.run_command("node", "remove", 0)
    recover_station(leader, "alpha")
    return read_status("alpha") == "available", f"{description}; after `station recover` it is {read_status('alpha')}"


run_case(run_scenario, "the position of the confirmed post gets no second receipt, and a recovery returns that post")
