"""Files that are restored in place without their modification times are not detected as a copy.

The restore works like `rsync --recursive --checksum --inplace --delete`: it overwrites the files that differ, and
leaves equal files alone. The station has one node. The control also restores the modification times (`--times`).
"""

import json
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_program


def restore_in_place(source, destination):
    for path in sorted(destination.rglob("*"), reverse=True):
        if not (source / path.relative_to(destination)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    for path in sorted(source.rglob("*")):
        target = destination / path.relative_to(source)
        if path.is_dir():
            target.mkdir(exist_ok=True)
        elif not target.exists() or target.read_bytes() != path.read_bytes():
            target.write_bytes(path.read_bytes())
            if IS_CONTROL:
                shutil.copystat(path, target)


def post_message(text):
    result = run_cli("post", "notes", text, "--json", "-c", "alpha", "--retry-timeout", "8s", check=False)
    return json.loads(result.stdout)["cursor"] if result.returncode == 0 else None


def run_scenario():
    (node,) = create_organization("alpha", 1, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    node.stop_server()
    run_program(["cp", "-a", node.data_directory, "copy"])
    node.start_server()
    first_cursor = post_message("first")
    time.sleep(3)
    node.stop_server()
    restore_in_place(Path("copy"), node.data_directory)
    node.start_server()
    second_cursor = post_message("second")
    if first_cursor is None:
        raise RuntimeError("the first post did not commit")
    return second_cursor is None, (
        f"receipts for {first_cursor} before and {second_cursor} after the restore; "
        f"recovery_reason = {node.get_replica_status()['recovery_reason']}"
    )


run_case(run_scenario, "the node detects the copy and signs nothing")
