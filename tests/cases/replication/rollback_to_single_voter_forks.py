"""A node that is rolled back to a block-level snapshot from before the station grew commits alone, while its siblings run.

docs/replication.md lists a block-level snapshot as detected, except "while every sibling that saw the later state is
unreachable". Here both siblings run and are reachable. Node 0 has its directory on a loop device, so the script needs root.
The control takes the snapshot after the station has grown to three nodes.
"""

import json
import time

from harness import IS_CONTROL, LoopVolume, Node, Organization, find_leader, run_case, run_cli, wait_until


def post_message(node, text):
    """Return the cursor of the receipt, or None if there is none."""
    result = run_cli(
        "post", "notes", text, "--json", "-c", "alpha", "--endpoint", node.url, "--retry-timeout", "8s", check=False
    )
    return json.loads(result.stdout)["cursor"] if result.returncode == 0 else None


def read_log(node):
    result = run_cli(
        "events", "notes", "--json", "-c", "alpha", "--endpoint", node.url, "--retry-timeout", "10s", check=False
    )
    if result.returncode:
        return None
    return {event["cursor"]: (event["content"] or {}).get("text") for event in json.loads(result.stdout)["events"]}


def run_scenario():
    volume = LoopVolume("alpha0-volume", 1024, commit_seconds=5)
    station = Organization(
        "alpha",
        1,
        create_node=lambda name: Node(volume.directory / name if name == "alpha0" else name),
        worker_threads=None,
    )
    nodes = station.nodes
    run_cli("realm", "create", "notes", "-c", "alpha")
    if not IS_CONTROL:
        volume.take_snapshot()
    for _ in range(2):
        station.add_node()
    time.sleep(2)
    if IS_CONTROL:
        volume.take_snapshot()
    receipts = [(post_message(nodes[1], f"before-{index}"), f"before-{index}") for index in range(3)]
    time.sleep(12)

    nodes[0].kill_server()
    volume.restore_snapshot()
    find_leader(nodes[1:], 20)
    time.sleep(8)
    nodes[0].start_server()
    wait_until(lambda: nodes[0].get_replica_status(), 10, "node 0 answers", 0.02)
    for index in range(3):
        receipts.append((post_message(nodes[0], f"after-{index}"), f"after-{index}"))
    time.sleep(20)
    receipts.append((post_message(nodes[0], "20-seconds-later"), "20-seconds-later"))
    leader_names = [node.name for node in nodes if node.is_leader()]
    log = read_log(nodes[1])
    if log is None:
        raise RuntimeError("node 1 serves no log")
    lost = [
        (cursor, text, f"node 1 has {log.get(cursor)!r}")
        for cursor, text in receipts
        if cursor and log.get(cursor) != text
    ]
    return not lost, f"receipts that conflict with the station's log: {lost}; leaders at the end: {leader_names}"


run_case(run_scenario, "the restored node retires its Raft id, and no position has two receipts")
