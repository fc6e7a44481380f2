"""A message that is archived late gets a new retention period, and reads return it again after `gone`.

The station has `message_retention`, and gets its archive when the message is 70% of that period old.
With --outage the archive exists from the start, and the store is unreachable for the same time instead.
With --control the archive works from the start.
"""

import os
import sys
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    post_filler,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

RETENTION_SECONDS = 60
MARKER = "EXPIRED-MESSAGE-MARKER"
STORAGE_TABLE = (
    f'[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
    f'checkpoint_interval_seconds = 1\nmessage_retention = "{RETENTION_SECONDS}s"\n'
)
EXPECTED = "after retention, a tenth of it and two archive intervals, the message is gone in reads and in the archive"


def run_scenario():
    has_outage, archive_table = "--outage" in sys.argv, create_archive_table("archive")
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + (archive_table if IS_CONTROL or has_outage else ""))
    if has_outage and not IS_CONTROL:
        os.rename("archive", "archive-offline")
    run_cli("realm", "create", "project", "-c", "alpha")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    post_time = time.monotonic()

    def sleep_until_age(seconds):
        time.sleep(max(0, post_time + seconds - time.monotonic()))

    def read_body_status():
        return run_json("events", "project", "--id", event_id, "-c", "alpha")["event"]["body_status"]

    sleep_until_age(0.7 * RETENTION_SECONDS)
    if has_outage and not IS_CONTROL:
        os.rename("archive-offline", "archive")
    else:
        node.restart_server(STORAGE_TABLE + archive_table)
    # The bound: the period, a tenth of it, two maintenance passes of 10 s and two intervals of 2 s.
    sleep_until_age(1.1 * RETENTION_SECONDS + 24)
    status_before_release = read_body_status()
    post_filler("project", "alpha", 24 << 20)
    wait_until(lambda: read_body_status() != "gone", 4)
    status_after_release, age = read_body_status(), time.monotonic() - post_time
    file_count = len(find_files_with("archive", MARKER))
    return (
        status_before_release == status_after_release == "gone" and file_count == 0,
        f"at age {age:.0f} s with message_retention={RETENTION_SECONDS}s, {file_count} archive objects hold the body; "
        f"body_status was {status_before_release} before the release of local history and {status_after_release} after it",
    )


run_case(run_scenario, EXPECTED)
