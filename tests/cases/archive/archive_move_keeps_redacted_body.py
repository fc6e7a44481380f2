"""The documented move of an archive keeps every body that is erased between the first copy and the switch.

With --control the message is redacted after the move.
"""

import os
import shutil
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "REDACTED-MESSAGE-MARKER"
STORAGE_TABLE = '[storage]\nmin_local_history = "2s"\n'
EXPECTED = "after the move, no archive object holds the redacted body"


def copy_without_overwriting(source, destination):
    def copy_file(source_path, destination_path):
        if not os.path.exists(destination_path):
            shutil.copy2(source_path, destination_path)

    shutil.copytree(source, destination, copy_function=copy_file, dirs_exist_ok=True)


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE + create_archive_table("old-archive"))
    run_cli("realm", "create", "project", "-c", "alpha")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with("old-archive", MARKER), 30, "the post is archived")
    time.sleep(2)

    def redact_message(directory):
        run_cli("message", "redact", "project", event_id, "-c", "alpha")
        wait_until(lambda: not find_files_with(directory, MARKER), 30, f"erasure in {directory}")
        time.sleep(2)

    # docs/archive.md: copy it, change [archive] on each node in turn, copy what has been added meanwhile
    # without overwriting anything, and run archive verify.
    copy_without_overwriting("old-archive", "new-archive")
    if not IS_CONTROL:
        redact_message("old-archive")
    for node in nodes:
        node.restart_server(STORAGE_TABLE + create_archive_table("new-archive"))
    copy_without_overwriting("old-archive", "new-archive")
    verify_status = nodes[0].run_command("archive", "verify", check=False).returncode
    if IS_CONTROL:
        redact_message("new-archive")
    run_cli("post", "project", "another round", "-c", "alpha")
    wait_until(lambda: not find_files_with("new-archive", MARKER), 30)
    file_count = len(find_files_with("new-archive", MARKER))
    archive_lines = [
        line
        for node in nodes
        for line in node.run_command("doctor", check=False).stdout.splitlines()
        if line.split()[1] == "archive"
    ]
    return file_count == 0, (
        f"{file_count} objects of the new archive hold the body 15 intervals later; archive verify exited with "
        f"status {verify_status}; doctor reports {[line.split()[0] for line in archive_lines]}"
    )


run_case(run_scenario, EXPECTED)
