"""After a transfer, the leader's retention erases messages on sibling nodes that have no retention.

Only the new station's leader has `message_retention`. It is a joined node, and the first node keeps all messages.
`--control` creates the realm at the new station.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    make_leader,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    transfer_realm,
)

RETENTION_SECONDS = 20
TABLE = "[storage]\ncheckpoint_interval_seconds = 1\n"
MARKER = "KEPT-MARKER"


def run_scenario():
    create_organization("alpha", tables=TABLE)
    nodes = create_organization("beta", 3, TABLE)
    nodes[1].restart_server(f'{TABLE}message_retention = "{RETENTION_SECONDS}s"\n')
    make_leader(nodes, nodes[1])
    realm = create_realm("project", *(["beta", "alpha"] if IS_CONTROL else ["alpha", "beta"]))
    event_id = run_json("post", realm, MARKER, "-c", "beta")["event_id"]
    time.sleep(RETENTION_SECONDS)
    if not IS_CONTROL:
        transfer_realm(realm, nodes[1], "alpha", "--shorten-retention")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    time.sleep(35)
    statuses = [read_body_status(realm, event_id, "beta", node) for node in nodes]
    file_counts = [len(find_files_with(node.directory, MARKER)) for node in nodes]
    return statuses == ["available"] * 3 and all(file_counts), f"{statuses=}; {file_counts=}"


run_case(run_scenario, "every node keeps the message")
