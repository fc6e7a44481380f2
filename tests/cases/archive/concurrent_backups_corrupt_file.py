"""An overlapping `station backup` corrupts a backup that was reported as written and verified.

Both commands open FILE.partial without O_EXCL or a lock. The later one finishes first, renames that
inode to FILE and exits 0. The earlier one then goes on writing into it. SIGSTOP stands for a slow
first command, as when a scheduled job is repeated by hand or runs on two nodes with one directory.

With --control the two commands use different paths.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from harness import BINARY, IS_CONTROL, create_organization, create_realm, run_case, run_cli, start_process


def restore_backup(path, node):
    """Restore `path` into a copy of the configuration of `node`."""
    shutil.copytree(node.directory, "restore", ignore=shutil.ignore_patterns("data"))
    return run_cli("station", "restore", path, "--config", "restore", check=False)


def run_scenario():
    nodes = create_organization("alpha", 3, worker_threads=None)
    realm = create_realm("project", "alpha")
    Path("filler").write_text("".join(os.urandom(10_000).hex() + "\n" for _ in range(3000)))
    run_cli("post", realm, "--lines", "--file", "filler")
    Path("backups").mkdir()

    first_path = "backups/other.backup" if IS_CONTROL else "backups/station.backup"
    first = start_process([BINARY, "station", "backup", first_path, "--config", nodes[0].directory], "first.log")
    while not any(path.stat().st_size for path in Path("backups").iterdir()):
        if first.poll() is not None:
            raise RuntimeError(f"the first backup exited with status {first.returncode} before it was paused")
        time.sleep(0.001)
    first.send_signal(signal.SIGSTOP)
    run_cli("post", realm, "a later message")
    second = nodes[1].run_command("station", "backup", "backups/station.backup", check=False)
    first.send_signal(signal.SIGCONT)
    first.wait(60)
    if first.returncode and second.returncode:
        return False, f"both commands failed: {second.stderr.strip()}"
    restoration = restore_backup("backups/station.backup", nodes[0])
    return restoration.returncode == 0, (
        f"the second command exits {second.returncode} ({second.stdout.partition(',')[0]}), the first {first.returncode}; "
        f"station restore exits {restoration.returncode} {restoration.stderr.strip()}"
    )


run_case(run_scenario, "a backup that was reported as written and verified can be restored")
