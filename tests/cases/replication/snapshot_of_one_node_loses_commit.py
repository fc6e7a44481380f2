"""One node's data volume is rolled back to a block-level snapshot, and a confirmed commit is lost.

Node 2 is down while nodes 0 and 1 commit. Node 1 is then rolled back, and starts with node 2 while node 0 is down.
Only `data/` is rolled back, so `identity/heads.log` of node 1 still records the later head. Needs root for the loop device.
`--control` leaves out the rollback.
"""

import json
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    move_data_to_volume,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def run_scenario():
    volumes = []

    def prepare_node(node):
        if node.directory.name == "alpha1":
            volumes.append(move_data_to_volume(node))

    nodes = create_organization("alpha", 3, prepare_node=prepare_node)
    realm = create_realm("project", "alpha")
    time.sleep(2)
    nodes[2].stop_server()
    find_leader(nodes[:2])
    volumes[0].take_snapshot()
    confirmed = run_json("post", realm, "confirmed")
    wait_until(
        lambda: read_body_status(realm, confirmed["event_id"], "alpha", nodes[1]) == "available",
        20,
        "node 1 serves the post",
    )
    nodes[0].kill_server()
    nodes[1].kill_server()
    if not IS_CONTROL:
        volumes[0].restore_snapshot()
    for node in nodes[1:]:
        node.start_server()
    later = run_cli("post", realm, "later", "--json", "--retry-timeout", "20s", check=False)
    later_cursor = json.loads(later.stdout)["cursor"] if later.returncode == 0 else None
    nodes[0].start_server()
    readiness = [node.wait_until_ready(30, check=False).returncode == 0 for node in nodes]
    statuses = [read_body_status(realm, confirmed["event_id"], "alpha", node) for node in nodes]
    doctor_statuses = [node.run_command("doctor", check=False).returncode for node in nodes]
    return later_cursor != confirmed["cursor"] and set(statuses) == {"available"}, (
        f"receipts at {confirmed['cursor']} and {later_cursor}; with all nodes running (ready: {readiness}), "
        f"the first post reads as {statuses}; doctor exits with {doctor_statuses}"
    )


run_case(run_scenario, "the confirmed post stays in the log, and its position gets no second receipt")
