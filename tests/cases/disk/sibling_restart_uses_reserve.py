"""A restart of one follower makes the leader send all missed posts into the reserve of the other's file system.

Promise: configuration.md (`reserved_disk_bytes` is "free space that only revocations, key rotations and erasures may use").
No client writes during the restart, so nothing needs the full follower's vote. `--control` restarts no other follower.
"""

import shutil
import subprocess
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    find_leader,
    log_progress,
    mount_file_system,
    run_case,
    run_cli,
    start_process,
)

RESERVE_MIB = 256
POST_MIB, MIB_PER_SECOND = 160, 24


def run_scenario():
    mount_file_system("alpha2", "-t", "tmpfs", "-o", "size=5g,mode=700", "tmpfs")
    nodes = create_organization("alpha", 3)
    follower = nodes[2]
    assert find_leader(nodes) is not follower
    run_cli("realm", "create", "project", "-c", "alpha")
    size_mib = (shutil.disk_usage("alpha2").used >> 20) + RESERVE_MIB + 24
    subprocess.run(["mount", "-o", f"remount,size={size_mib}m", "alpha2"], check=True)
    time.sleep(2)
    command = [BINARY, "post", "project", "--lines", "--file", "-", "-c", "alpha", "--endpoint", nodes[0].url]
    writer = start_process(command, "post.txt", stdin=subprocess.PIPE)
    start_time = time.monotonic()
    for index in range(4 * POST_MIB):
        writer.stdin.write(b"f" * (1 << 18) + b"\n")
        time.sleep(max(0, start_time + index / 4 / MIB_PER_SECOND - time.monotonic()))
    writer.stdin.close()
    assert writer.wait() == 0
    log_progress(f"the posts took {time.monotonic() - start_time:.1f} s")
    assert shutil.disk_usage("alpha2").free >> 20 > RESERVE_MIB // 2
    if not IS_CONTROL:
        nodes[1].stop_server()
        time.sleep(4)
        nodes[1].start_server()
    time.sleep(10)
    free_mib, status = shutil.disk_usage("alpha2").free >> 20, follower.process.poll()
    follower.stop_server()
    follower.start_server()
    time.sleep(8)
    log_progress(Path("alpha2.log").read_text()[-2500:])
    statuses = [status, follower.process.poll()]
    description = f"{free_mib} MiB are free; its exit statuses before and after a restart: {statuses}"
    return statuses == [None, None] and free_mib >= RESERVE_MIB // 4, description


run_case(run_scenario, "the follower keeps running, with a quarter of its reserve")
