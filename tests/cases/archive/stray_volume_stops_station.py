"""One node loses its archive mount during a write and is later lost itself. The station then refuses content permanently.

The directory is below the mount point, as archive.md recommends. The leader's mount goes between its check of that directory and
its `mkdir` (strace delays that call by 2 s). It recreates the path on its own disk and lists the volume. That node is replaced.
All three nodes hold the volume's commits, but none archives them again, and none releases anything from then on.

Needs root and strace. With --local, the directory is a local one on that node from the archive's set-up on, without a race.
With --control the node's mount stays.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    find_leader,
    get_doctor_line,
    make_leader,
    mount_file_system,
    mount_points,
    post_lines,
    run_case,
    run_cli,
    start_process,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 2\n'
MEBIBYTE_COUNT = 45


def post_mebibytes(count):
    """Return the number of MiB that committed, and the last command's result."""
    lines = ("f" * 16384 + "\n") * 64
    for index in range(count):
        result = run_cli(
            "post",
            "project",
            "--lines",
            "--file",
            "-",
            "-c",
            "alpha",
            "--retry-timeout",
            "25s",
            input=lines,
            check=False,
        )
        if result.returncode:
            return index, result
        time.sleep(0.3)
    return count, result


def unmount_during_write(leader, mount_point):
    tracer = start_process(
        [
            "strace",
            "-f",
            "-o",
            "mkdir.trace",
            "-e",
            "trace=mkdir,mkdirat",
            "-e",
            "inject=mkdir,mkdirat:delay_enter=2s:when=1",
            "-p",
            leader.process.pid,
        ],
        "strace.log",
    )
    wait_until(lambda: "attached" in Path("strace.log").read_text(), 10, "strace attaches")
    post_lines("project", "alpha", [f"LATE-{index}" for index in range(5)])
    wait_until(
        lambda: mount_point in Path("mkdir.trace").read_text(), 20, "the leader creates a volume's directory", 0.02
    )
    if not IS_CONTROL:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        mount_points.remove(mount_point)
    wait_until(lambda: find_files_with(mount_point, "LATE-4"), 15)
    tracer.terminate()


def run_scenario():
    Path("store/realmlog").mkdir(parents=True)
    nodes = create_organization("alpha", 3, STORAGE_TABLE)
    run_cli("realm", "create", "project", "-c", "alpha")
    post_lines("project", "alpha", [f"EARLY-{index}" for index in range(5)])
    for node in nodes:
        mount_point = f"{node.directory}-mount"
        if "--local" in sys.argv and not IS_CONTROL and node is nodes[0]:
            Path(mount_point).mkdir()
        else:
            mount_file_system(mount_point, "--bind", "store")
        node.restart_server(STORAGE_TABLE + create_archive_table(f"{mount_point}/realmlog"))
        if "--local" in sys.argv and node is nodes[0]:
            make_leader(nodes, node)
            wait_until(lambda: find_files_with(mount_point, "EARLY-4"), 30, "the first posts are archived")
    time.sleep(3)
    leader = find_leader(nodes)
    mount_point = f"{leader.directory}-mount"
    if "--local" not in sys.argv:
        unmount_during_write(leader, mount_point)
    time.sleep(6)
    doctor_results = [get_doctor_line(node, "archive").split()[0] for node in nodes]

    leader.kill_server()
    shutil.rmtree(leader.directory / "data")
    if mount_point not in mount_points:
        shutil.rmtree(mount_point)
        mount_file_system(mount_point, "--bind", "store")
    leader.start_server()
    leader.wait_until_ready()
    first_count, result = post_mebibytes(MEBIBYTE_COUNT)
    if result.returncode == 0:
        return True, f"all {MEBIBYTE_COUNT} MiB committed"
    for node in nodes:
        node.stop_server()
        node.start_server()
        node.wait_until_ready(10, check=False)
    second_count, result = post_mebibytes(MEBIBYTE_COUNT - first_count)
    return result.returncode == 0, (
        f"doctor's archive check with the leader {leader.directory}: {doctor_results}; after its replacement {first_count} MiB committed, "
        f"and {second_count} after a restart of all nodes: {result.stderr.strip()[-60:]}; {get_doctor_line(nodes[0], 'archive')}"
    )


run_case(run_scenario, f"with all three nodes on the intact store, the station takes {MEBIBYTE_COUNT} MiB")
