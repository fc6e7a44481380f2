"""A block-level snapshot of one node of three must not undo a revocation that a partner has stored.

Node 2 is down while nodes 0 and 1 revoke carol. Node 1 is then rolled back, and starts with node 2 while node 0 is down.
`--control` leaves out the rollback.
"""

from harness import retry_cli, run_case, run_json
from harness.scenarios.node_snapshot import NodeSnapshot


def run_scenario():
    snapshot = NodeSnapshot()
    retry_cli("grant", "revoke", run_json("whoami", "-c", "carol")["grant_id"], "--wait", "-c", "alpha-admin")
    receipt = snapshot.post_after_rollback("carol")
    return receipt is None, f"the receipt of the revoked person: {receipt}"


run_case(run_scenario, "the revoked person gets no receipt")
