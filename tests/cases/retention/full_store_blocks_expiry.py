"""Once the store is full, expired messages are never removed from it, so it stays full and archiving does not resume.

Needs root, for a tmpfs of 24 MiB. With --control the store has 200 MiB.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    get_doctor_line,
    measure_directory,
    mount_file_system,
    post_filler,
    run_case,
    run_cli,
    wait_until,
)

MARKER = "EXPIRED-MESSAGE-MARKER"
STORAGE_TABLE = (
    '[storage]\ndisk_budget = "64 MiB"\nmin_local_history = "2s"\n'
    'checkpoint_interval_seconds = 1\nmessage_retention = "60s"\n'
)
EXPECTED = "at age 100 s, with message_retention=60s, the first 16 MiB have left the store, and archiving works"


def run_scenario():
    mount_file_system("archive", "-t", "tmpfs", "-o", f"size={200 if IS_CONTROL else 24}m", "realmlog-archive")
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive"))
    run_cli("realm", "create", "project", "-c", "alpha")
    run_cli("post", "project", MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    post_filler("project", "alpha", 16 << 20)
    post_time = time.monotonic()
    time.sleep(45)
    post_filler("project", "alpha", 14 << 20)
    time.sleep(max(0, post_time + 100 - time.monotonic()))
    file_count, doctor_line = len(find_files_with("archive", MARKER)), get_doctor_line(node, "archive")
    return file_count == 0 and doctor_line.startswith("ok"), (
        f"{file_count} objects hold the expired body; the store holds {measure_directory('archive') >> 20} MiB; doctor: {doctor_line[:200]}"
    )


run_case(run_scenario, EXPECTED)
