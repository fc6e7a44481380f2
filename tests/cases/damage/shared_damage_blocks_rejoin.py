"""A node that has lost its Raft log is not admitted again while every ledger has the same damaged body.

One bit of a body flips on a station of one node, which then grows to three. A follower loses its Raft log, and no leader
passes the scrub that would admit it. `--control` flips no bit.
"""

import shutil

from harness import IS_CONTROL, Organization, find_files_with, find_leader, run_case, run_cli, wait_until

CONTENT = "message-with-a-flipped-bit"


def run_scenario():
    station = Organization("alpha", worker_threads=None)
    nodes = station.nodes
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("post", "project", CONTENT, "-c", "alpha")
    # A backup forces a checkpoint, so the restart does not write the body again.
    nodes[0].run_command("station", "backup", "alpha.backup")
    nodes[0].stop_server()
    (path,) = find_files_with(nodes[0].data_directory / "governed", CONTENT)
    stored_content = CONTENT if IS_CONTROL else chr(ord(CONTENT[0]) ^ 1) + CONTENT[1:]
    with open(path, "r+b") as file:
        file.seek(file.read().index(CONTENT.encode()))
        file.write(stored_content.encode())
    nodes[0].start_server()
    nodes[0].wait_until_ready()
    for index in (1, 2):
        station.add_node()
        assert find_files_with(nodes[index].data_directory / "governed", stored_content), "the copies differ"
    leader = find_leader(nodes, 20)
    follower = next(node for node in reversed(nodes) if node is not leader)
    follower.stop_server()
    (log_directory,) = follower.data_directory.glob("**/log")
    shutil.rmtree(log_directory)
    follower.start_server()
    is_ready = wait_until(follower.is_ready, 30)
    assert follower.is_running(), follower.read_log()
    if is_ready and not IS_CONTROL:
        assert find_files_with(follower.data_directory / "preserved", stored_content), "the ledger was deleted"
    return is_ready, f"ready: {is_ready}; recovery_reason: {follower.get_replica_status().get('recovery_reason')}"


run_case(run_scenario, "the follower is ready within 30 s of its restart")
