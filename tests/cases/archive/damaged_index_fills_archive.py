"""One flipped bit in an index object makes the idle leader upload a new copy of the next volume every 2 s, and delete none.

With --control no object is damaged.
"""

import os
import time

from harness import (
    IS_CONTROL,
    create_organization,
    enable_archive,
    find_files_with,
    post_message,
    run_case,
    run_cli,
    wait_until,
)

EXPECTED = "the archive of an idle station does not grow, and holds the one large post at most twice"
IDLE_SECONDS = 20


def count_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def count_indexes(archive_directory):
    return len(list(archive_directory.rglob("*.index")))


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    archive_directory = enable_archive([node])
    run_cli("realm", "create", "project", "-c", "alpha")
    time.sleep(3)
    # The index of the 16th volume merges those of the 15 before it.
    while count_indexes(archive_directory) < 15:
        volume_count = count_indexes(archive_directory)
        post_message("project", "small-post")
        wait_until(lambda: count_indexes(archive_directory) > volume_count, 60, "the next volume exists")
    time.sleep(1)
    if not IS_CONTROL:
        path = sorted(archive_directory.rglob("*.index"))[3]
        content = bytearray(path.read_bytes())
        content[100] ^= 1
        path.write_bytes(content)
    post_message("project", "large-post-" + os.urandom(500_000).hex())
    wait_until(lambda: find_files_with(archive_directory, "large-post-"), 60, "the large post is uploaded")
    time.sleep(1)

    byte_count = count_bytes(archive_directory)
    time.sleep(IDLE_SECONDS)
    growth = count_bytes(archive_directory) - byte_count
    copy_count = sum(b"large-post-" in path.read_bytes() for path in archive_directory.rglob("*.messages"))
    return copy_count <= 2, f"it grew by {growth} bytes in {IDLE_SECONDS} s, and holds {copy_count} copies of the post"


run_case(run_scenario, EXPECTED)
