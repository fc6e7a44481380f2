"""A node serves a released message from its read cache for up to 30 s after it has expired in the archive.

archive.md: reads hide such messages when they leave the archive. With --control the message is not read before that.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

MARKER = "EXPIRING-MESSAGE"
STORAGE_TABLE = '[storage]\ndisk_budget = "16 MiB"\nmin_local_history = "1s"\nmessage_retention = "{}s"\n'
EXPECTED = "the message is gone within 8 s of its removal from the archive"


def run_scenario():
    archive_table = create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=STORAGE_TABLE.format(3600) + archive_table)
    run_cli("realm", "create", "project", "-c", "alpha")
    event_id, post_time = run_json("post", "project", MARKER, "-c", "alpha")["event_id"], time.monotonic()
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    post_filler("project", "alpha", 16 << 20)
    node.restart_server(STORAGE_TABLE.format(int(time.monotonic() - post_time) + 10) + archive_table)
    first_status = None if IS_CONTROL else read_body_status("project", event_id, "alpha")
    wait_until(lambda: not find_files_with("archive", MARKER), 60, "the post leaves the archive")
    is_gone = wait_until(lambda: read_body_status("project", event_id, "alpha") == "gone", 8)
    return is_gone, f"{first_status=}; {is_gone=}"


run_case(run_scenario, EXPECTED)
