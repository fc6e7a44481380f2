"""In a station of five nodes, a leader sends its damaged snapshot although two voters are intact.

Promise: OPS-22 (a leader sends no damaged snapshot unless no voter is intact). Two nodes have a damaged body, and a third
gets an empty disk. The two hand leadership only to each other, and then take their copy for the best one.
`--control` damages only the leader.
"""

import json
import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    post_filler,
    run_case,
    run_cli,
    summarize_result,
)

MARKER = "CONFIRMED-MARKER"


def run_scenario():
    nodes = create_organization("alpha", 5, "[storage]\ncheckpoint_interval_seconds = 1\n")
    realm = create_realm("project", "alpha")
    markers = [f"{MARKER}-{index}" for index in range(2)]
    event_ids = [
        json.loads(run_cli("post", realm, text, "-c", "alpha", "--json").stdout)["event_id"] for text in markers
    ]
    for node in nodes:
        # A backup forces a checkpoint, so a restart does not write the bodies again.
        node.run_command("station", "backup", f"{node.directory}.backup")
    while True:
        # A handover prefers the highest Raft id, and ids are random.
        nodes.sort(key=lambda node: node.get_operator_json("/status")["consensus"]["raft_id"])
        if (leader := find_leader(nodes)) in nodes[3:]:
            break
        leader.stop_server()
        leader.start_server()
        leader.run_command("node", "status", "--wait", 30)
    for _ in range(6):
        post_filler(realm, "alpha", 1 << 20)
        time.sleep(1)
    for node, marker in zip([leader] if IS_CONTROL else nodes[3:], markers):
        (path,) = find_files_with(node.directory / "data/governed", marker)
        with open(path, "r+b") as file:
            file.seek(file.read().index(marker.encode()))
            file.write(b"X")
    replaced = nodes[1]
    replaced.stop_server()
    shutil.rmtree(replaced.directory / "data")
    replaced.start_server()
    status = replaced.run_command("node", "status", "--wait", 40, check=False).returncode
    options = ["-c", "alpha", "--endpoint", replaced.url, "--retry-timeout", "3s"]
    reads = [run_cli("events", realm, "--id", event_id, *options, check=False) for event_id in event_ids]
    errors = [summarize_result(read, 200) for read in reads if read.returncode]
    counts = [sum(bool(find_files_with(node.directory / "data/governed", text)) for text in markers) for node in nodes]
    return counts[1] == 2, f"node status: {status}; intact bodies per node: {counts}; its failed reads: {errors}"


run_case(run_scenario, "the replaced node gets both bodies from an intact voter within 40 s")
