"""A command or node creates a directory or renames a file, and never syncs the parent directory.

A power loss can undo such a change, which the injected one does not. So strace records the set-up, a node with an archive,
an erasure, a backup, an export and a restore. Each thread must sync the parent of every name that it has created
and that it has not renamed or removed again. With --control, only renames are judged.
"""

import os
import re
import shutil
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    WORK_DIRECTORY,
    allocate_port,
    create_archive_table,
    create_organization,
    find_files_with,
    run_case,
    run_cli,
    run_json,
    set_default_binary,
    wait_until,
)

MARKER = "ARCHIVED-MESSAGE-MARKER"
STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'
TRACED_CALLS = "?mkdir,mkdirat,?rename,?renameat,renameat2,?rmdir,unlinkat,fsync"


def create_traced_binary():
    """Return a program that runs the binary under its own process id, with one file in traces/ for each thread."""
    Path("traces").mkdir()
    path = WORK_DIRECTORY / "traced-realmlog"
    options = f"-D -ff -y -z -qq -s 4096 --seccomp-bpf -e trace='{TRACED_CALLS}' -o {WORK_DIRECTORY}/traces/thread"
    path.write_text(f'#!/bin/sh\nexec strace {options} {BINARY} "$@"\n')
    path.chmod(0o755)
    return path


def judge_trace(trace_path):
    """Return the paths that a thread has created, and those of them whose parent it has not synced afterwards."""
    created_paths, unsynced_paths = set(), set()
    for call, arguments in re.findall(r"^(\w+)\((.*)\) += 0$", trace_path.read_text(), re.MULTILINE):
        paths = [Path(os.path.abspath(path)) for path in re.findall(r'"([^"]*)"', arguments)]
        if call == "fsync":
            directory = Path(re.search(r"<(.*?)>", arguments)[1])
            unsynced_paths = {path for path in unsynced_paths if path.parent != directory}
            continue
        unsynced_paths.discard(paths[0])
        if call.startswith("rename") or (call.startswith("mkdir") and not IS_CONTROL):
            created_paths.add(paths[-1])
            unsynced_paths.add(paths[-1])
    return created_paths, unsynced_paths


def run_operations():
    tables = STORAGE_TABLE + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", 1, tables)
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with("archive", MARKER), 60, "the post is archived")
    run_cli("message", "redact", "project", event_id, "-c", "alpha")
    wait_until(lambda: not find_files_with("archive", MARKER), 90, "the post is erased from the archive")
    node.run_command("station", "backup", "station.backup")
    node.run_command("audit", "export", "--realm", realm_id, "--bodies", "-o", "project.audit")
    token = node.run_command("node", "invite").stdout.split()[0]
    ports = ["--peer-port", allocate_port(), "--client-port", allocate_port()]
    run_cli("node", "join", "--token", token, "--node-directory", "joined/node", "--host", "127.0.0.1", *ports)
    return node


def wait_for_syncs(trace_paths):
    """Return the paths that the threads have created so far, and those of them that stay unsynced."""

    def collect_paths(index):
        return {os.path.relpath(path) for trace_path in trace_paths for path in judge_trace(trace_path)[index]}

    def are_synced():
        unsynced_paths.intersection_update(collect_paths(1))
        return not unsynced_paths

    created_paths, unsynced_paths = collect_paths(0), collect_paths(1)
    wait_until(are_synced, 30)
    return created_paths, unsynced_paths


def run_scenario():
    set_default_binary(create_traced_binary())
    node = run_operations()
    created_paths, unsynced_paths = wait_for_syncs(list(Path("traces").iterdir()))
    # The node can exit between a rename and its sync, so its later calls are not judged.
    node.stop_server()
    earlier_traces = set(Path("traces").iterdir())
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    restored_paths, unsynced_restored_paths = wait_for_syncs(set(Path("traces").iterdir()) - earlier_traces)
    assert {"project.audit", "station.backup", "alpha0/data/governed/manifest"} <= created_paths, created_paths
    assert any(path.endswith(".messages") for path in created_paths), created_paths
    assert "alpha0/data/governed" in restored_paths, restored_paths
    unsynced_paths |= unsynced_restored_paths
    return not unsynced_paths, f"of {len(created_paths)} new names, these are not synced: {sorted(unsynced_paths)}"


run_case(run_scenario, "the parent of every new directory and renamed file is synced")
