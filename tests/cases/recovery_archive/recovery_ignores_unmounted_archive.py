"""`station recover` succeeds without the archive when the backup is older than the archive, and no later recovery undoes that.

The archive's directory is a mount point, which is not mounted on the restored node. With --no-table the node has the
`node.toml` that was saved with the backup instead. The operator then corrects that, restores the backup and recovers again.
Needs root. With --control the archive is in place from the start.
"""

import shutil
import sys
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    count_body_statuses,
    create_archive_table,
    create_organization,
    find_files_with,
    mount_file_system,
    mount_points,
    post_lines,
    recover_station,
    run_case,
    run_cli,
    summarize_result,
    unmount_file_system,
    wait_until,
)

MESSAGE_COUNT, STORAGE_TABLE = 20, '[storage]\nmin_local_history = "2s"\n'


def restore_and_recover(node):
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    time.sleep(4)
    return recover_station(node, "alpha", "--wait", 10, check=False)


def run_scenario():
    Path("store").mkdir()
    mount_file_system("mount", "--bind", "store")
    tables = STORAGE_TABLE + create_archive_table("mount")
    (node,) = create_organization("alpha", 1, STORAGE_TABLE)
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("grant", "issue", "worker", "-c", "alpha", "-o", "worker.json")
    node.run_command("station", "backup", "alpha.backup")
    node.restart_server(tables)
    post_lines("project", "alpha", [f"ARCHIVED-{index}" for index in range(MESSAGE_COUNT)])
    run_cli("grant", "revoke", "worker", "-c", "alpha")
    wait_until(lambda: find_files_with("store", f"ARCHIVED-{MESSAGE_COUNT - 1}"), 30, "the posts are archived")
    time.sleep(5)

    node.kill_server()
    if not IS_CONTROL:
        node.write_configuration(STORAGE_TABLE) if "--no-table" in sys.argv else unmount_file_system("mount")
    recovery = restore_and_recover(node)
    if recovery.returncode:
        return not IS_CONTROL, f"station recover: {summarize_result(recovery)}"
    statuses, doctor = count_body_statuses("project", "alpha"), node.run_command("doctor", check=False)
    post = run_cli(
        "post", "project", "by the revoked agent", "--credential", "worker.json", "--endpoint", node.url, check=False
    )
    summary = (
        f"station recover: {summarize_result(recovery)}; posts: {statuses}; doctor exits {doctor.returncode}; "
        f"the revoked agent's post: status {post.returncode}"
    )
    if statuses == {"available": MESSAGE_COUNT} and post.returncode:
        return True, summary

    time.sleep(6)
    node.stop_server()
    if not mount_points:
        shutil.copytree("mount", "store", dirs_exist_ok=True)
        mount_file_system("mount", "--bind", "store")
    node.write_configuration(tables)
    if "--no-table" in sys.argv:
        node.start_server()
        node.wait_until_ready()
        time.sleep(5)
        node.stop_server()
    second_recovery = restore_and_recover(node)
    events = run_cli("events", "project", "--limit", 100, "-c", "alpha", check=False).stdout
    # An explicit notice that no volume was found lets the operator stop before anything is signed.
    has_warned = "archive" in (recovery.stdout + recovery.stderr)
    return has_warned, (
        f"{summary}; a second restore and recovery with the archive in place: {summarize_result(second_recovery)}, "
        f"{events.count('ARCHIVED-')} of the archived posts"
    )


run_case(
    run_scenario,
    "the archived posts and the revocation return, or station recover fails or says that it found no archive",
)
