"""With shared damage, a node that has lost its Raft log does not rejoin while `preserved/` has an earlier recovery's entry.

`--control` damages no body.
"""

import shutil

from harness import IS_CONTROL, create_organization, create_realm, find_files_with, find_leader, run_case, run_cli

MARKER = "CONFIRMED-MARKER"


def run_scenario():
    nodes = create_organization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 1\n")
    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the body again.
        node.run_command("station", "backup", f"{node.directory}.backup")
    leader = find_leader(nodes)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    for node in [] if IS_CONTROL else nodes:
        (path,) = find_files_with(node.directory / "data/governed", MARKER)
        with open(path, "r+b") as file:
            file.seek(file.read().index(MARKER.encode()))
            file.write(b"X")
    (log_directory,) = (follower.directory / "data").glob("**/log")
    shutil.rmtree(log_directory)
    (follower.directory / "data/preserved/1").mkdir(parents=True)
    follower.start_server()
    is_ready = follower.wait_until_ready(25, check=False).returncode == 0
    return is_ready, f"ready: {is_ready}"


run_case(run_scenario, "the follower is ready within 25 s of its restart")
