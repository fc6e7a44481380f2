"""The only holder of a commit that a sibling's rollback has lost must keep it, also if it has to rejoin.

Node 2 is down while nodes 0 and 1 commit. Node 1 is rolled back with its `identity/`, and reuses the position with
node 2. Node 0 then starts with `--restored`. The control leaves out the rollback.
"""

import shutil
import signal

from harness import (
    IS_CONTROL,
    LoopVolume,
    Organization,
    create_realm,
    find_files_with,
    find_leader,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    start_servers,
    stop_servers,
    wait_until,
)

TEXT = "CONFIRMED-POST"


def run_scenario():
    volumes = []

    def prepare_node(node):
        if node.name == "alpha1":
            saved_directory = node.directory.rename("saved")
            volumes.append(LoopVolume(node.directory))
            shutil.copytree(saved_directory, node.directory, dirs_exist_ok=True)

    holder, *siblings = nodes = Organization("alpha", 3, prepare_node=prepare_node).nodes
    realm = create_realm("project", "alpha")
    nodes[2].stop_server()
    find_leader(nodes[:2])
    retry_cli("post", realm, "before the snapshot", "-c", "alpha")
    volumes[0].take_snapshot()
    event_id = run_json("post", realm, TEXT, "-c", "alpha")["event_id"]
    stop_servers(nodes[:2], signal.SIGKILL)
    if not IS_CONTROL:
        volumes[0].restore_snapshot()
    start_servers(siblings)
    retry_cli("post", realm, "later", "-c", "alpha", timeout_seconds=60)
    holder.start_server("--restored")
    holder.wait_until_ready(120, check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    is_kept = not wait_until(lambda: not find_files_with(holder.data_directory, TEXT), 30, interval_seconds=1)
    return is_kept, f"the read gives {body_status}; the holder's files have the post: {is_kept}"


run_case(run_scenario, "the holder keeps the post, in its ledger or in preserved/")
