"""Two of five nodes get empty disks while their siblings share one damaged body, and neither ever rejoins.

CORE-7, CORE-12, storage.md (Scrub). The leader takes the former Raft id of each one for an untried voter that may have an
intact copy for the other. `--control` replaces the disks one after the other.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    log_progress,
    post_filler,
    run_case,
    run_cli,
    summarize_result,
)

MARKER = "CONFIRMED-MARKER"


def run_scenario():
    nodes = create_organization("alpha", 5, "[storage]\ncheckpoint_interval_seconds = 1\n")
    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER)
    for node in nodes:
        # A backup forces a checkpoint.
        node.run_command("station", "backup", f"{node.directory}.backup")
    for _ in range(6):
        post_filler(realm, "alpha", 1 << 20)
        time.sleep(1)
    for node in nodes:
        (path,) = find_files_with(node.directory / "data/governed", MARKER)
        with open(path, "r+b") as file:
            file.seek(file.read().index(MARKER.encode()))
            file.write(b"X")
    leader = find_leader(nodes)
    replaced_nodes = [node for node in nodes if node is not leader][:2]
    results = []
    for group in [[node] for node in replaced_nodes] if IS_CONTROL else [replaced_nodes]:
        for node in group:
            node.stop_server()
            shutil.rmtree(node.directory / "data")
        for node in group:
            node.start_server()
        results += [node.wait_until_ready(60, check=False) for node in group]
    log_progress(leader.run_command("node", "status", check=False).stdout)
    return not any(result.returncode for result in results), [summarize_result(result, 160) for result in results]


run_case(run_scenario, "both nodes rejoin")
