"""A block-level rollback of one node is never detected if that node is started twice, and confirmed commits are then lost.

Node 1 is rolled back, started once without a network, and started again with one. Node 0, which saw its later state, is
reachable and leads it for 15 s. Node 0 then fails, and node 2, which was down during the commits, returns.
The script needs root for a loop device and a network namespace. The control leaves out the start without a network.
"""

import json
import time

from harness import IS_CONTROL, LoopVolume, Node, create_organization, run_case, run_cli

POST_COUNT = 5


def run_scenario():
    volume = LoopVolume("alpha1-volume", 1024, commit_seconds=5)
    nodes = create_organization(
        "alpha",
        3,
        create_node=lambda name: Node(volume.directory / name if name == "alpha1" else name),
        worker_threads=None,
    )
    leader, restored, absent = nodes
    run_cli("realm", "create", "notes", "-c", "alpha")
    time.sleep(1)
    volume.take_snapshot()
    # Both siblings hear from node 1 for longer than the 7 s that docs/replication.md excepts.
    time.sleep(15)
    absent.stop_server()
    for index in range(POST_COUNT):
        run_cli("post", "notes", f"confirmed-{index}", "-c", "alpha")
    raft_id = restored.get_replica_status()["raft_id"]

    restored.kill_server()
    volume.restore_snapshot()
    if not IS_CONTROL:
        restored.start_server(prefix=["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$0" "$@"'])
        time.sleep(3)
        restored.stop_server()
    restored.start_server()
    time.sleep(15)
    status = restored.get_replica_status()
    observation = (
        f"after 15 s beside node 0, node 1 has role {status['health']['role']}, "
        f"kept its Raft id = {status['raft_id'] == raft_id}, ready = {restored.is_ready()}"
    )

    leader.kill_server()
    restored.stop_server()
    restored.start_server()
    absent.start_server()
    result = run_cli("post", "notes", "later", "--json", "-c", "alpha", "--retry-timeout", "15s", check=False)
    observation += f"; without node 0 a post gets {json.loads(result.stdout)['cursor'] if result.returncode == 0 else 'no receipt'}"
    leader.start_server()
    for node in nodes:
        node.wait_until_ready(60)
    time.sleep(3)
    result = run_cli("events", "notes", "-c", "alpha", "--endpoint", absent.url, "--retry-timeout", "15s", check=False)
    message_count = result.stdout.count("confirmed-")
    heads = [[head["commit_number"] for head in node.try_get_operator_json("/heads") or []] for node in nodes]
    return message_count == POST_COUNT, (
        f"{observation}; with all nodes running, node 2 lists {message_count} of {POST_COUNT} "
        f"confirmed posts; heads = {heads}; running = {[node.is_running() for node in nodes]} {result.stderr.strip()}"
    )


run_case(run_scenario, f"node 1 retires its Raft id when it meets node 0, and all {POST_COUNT} confirmed posts survive")
