"""A node deletes its whole governed ledger at startup, before any sibling has confirmed that it holds a copy.

docs/replication.md: "Only after that has committed does the node discard its data", and "When a majority may have
lost data ... every node keeps its files". The script stops a station of one node and moves one `*.index` file away,
as an unfinished copy or a file system check does. It starts the node, stops it, and puts the file back.
The control does the same with `raft/log/identity`, whose absence the Raft replica detects.
`--flip` flips one bit of the manifest instead, and `--nodes=3` applies the fault to three nodes.
`checkpoint_interval_seconds = 2` only shortens the wait for the first purge of the Raft log, which is 10 minutes by default.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    WORK_DIRECTORY,
    create_organization,
    find_files_with,
    post_lines,
    run_case,
    run_cli,
    wait_until,
)

NODE_COUNT = 3 if "--nodes=3" in sys.argv else 1
MARKER = "confirmed-message-"


def damage_node(node):
    if "--flip" in sys.argv:
        path = node.data_directory / "governed/manifest"
        content = bytearray(path.read_bytes())
        content[-1] ^= 1
        path.write_bytes(content)
        return
    path = (
        node.data_directory / "raft/log/identity"
        if IS_CONTROL
        else min((node.data_directory / "governed").glob("*.index"))
    )
    path.rename(WORK_DIRECTORY / f"{node.name}-{path.name}")


def run_scenario():
    nodes = create_organization("alpha", NODE_COUNT, "[storage]\ncheckpoint_interval_seconds = 2", worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    post_lines("notes", "alpha", [f"{MARKER}{index}" for index in range(200)])
    for node in nodes:
        wait_until(lambda: not find_files_with(node.data_directory / "raft", MARKER), 30, "the Raft log is purged")
    for node in nodes:
        node.stop_server()
    for node in nodes:
        if not find_files_with(node.data_directory / "governed", MARKER):
            raise RuntimeError(f"the ledger of {node.name} lacks the messages before the fault")
        damage_node(node)
    for node in nodes:
        node.start_server()
    time.sleep(8)
    needs_recovery = [node.get_replica_status().get("needs_forced_recovery") for node in nodes]
    for node in nodes:
        node.stop_server()
    holder_count = sum(bool(find_files_with(node.directory, MARKER)) for node in nodes)
    file_names = sorted(path.name for path in (nodes[0].data_directory / "governed").iterdir())
    return holder_count > 0, (
        f"{holder_count} of {NODE_COUNT} nodes hold the messages in any file; "
        f"needs_forced_recovery = {needs_recovery}; governed/ of node 0 = {file_names}"
    )


run_case(run_scenario, "the node keeps its files, so the confirmed messages are still on its disk")
