"""A copy of a node, at other ports, becomes the voter while the original is stopped.

In the control the copy is not started.
"""

import shutil

from harness import IS_CONTROL, Node, Organization, run_case, wait_until

EXPECTED = "the original's Raft id stays the voter, and `doctor` on a sibling names a running copy"


def run_scenario():
    alpha = Organization("alpha", 3)
    sibling, original, copy = alpha.nodes[0], alpha.nodes[2], Node("alpha-copy")
    raft_id = original.get_operator_json("/status")["consensus"]["raft_id"]
    original.stop_server()
    shutil.copytree(original.directory, copy.directory)
    (copy.directory / "node.toml").write_text(
        f'node_index = 2\npeer_listen_address = "127.0.0.1:{copy.peer_port}"\n'
        f'client_listen_address = "127.0.0.1:{copy.client_port}"\nworker_threads = 2\n'
    )
    if not IS_CONTROL:
        copy.start_server()
        copy.wait_until_listening()
    is_ready = copy.wait_until_ready(15, check=False).returncode == 0
    members = sibling.get_operator_json("/status")["consensus"]["members"]
    raft_ids = [member["raft_id"] for member in members if member["node_index"] == 2]
    is_reported = IS_CONTROL or wait_until(
        lambda: "connected as node 2 does not answer" in sibling.run_command("doctor", check=False).stdout, 20
    )
    original.start_server()
    original.wait_until_ready()
    actual = f"the copy is ready: {is_ready}, is reported: {is_reported}; node 2 had Raft id {raft_id}, has {raft_ids}"
    return not is_ready and is_reported and raft_ids == [raft_id], actual


run_case(run_scenario, EXPECTED)
