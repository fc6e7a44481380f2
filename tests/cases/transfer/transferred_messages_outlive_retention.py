"""An expired message of a realm that was transferred in stays in the archive for up to another retention period.

storage.md: "In the archive, age counts from the commit, also for a realm that was transferred in or archived late",
and an archived message leaves within twice `interval`. Volumes expire in catalog order, so the imported
volume waits for the new station's earlier volumes, which have younger commits.
With --control the new station archives no commit of its own before the transfer.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    invite_person,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

RETENTION_SECONDS = 60
MARKER = "EXPIRED-MESSAGE-MARKER"
STORAGE_TABLE = (
    f'[storage]\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
    f'message_retention = "{RETENTION_SECONDS}s"\n'
)
EXPECTED = "after retention, a tenth of it and two archive intervals, no archive object holds the message"


def run_scenario():
    create_organization("alpha", tables=STORAGE_TABLE)
    (node,) = create_organization("beta", tables=STORAGE_TABLE + create_archive_table("archive"))
    run_cli("realm", "create", "other", "-c", "beta")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    post_time = time.monotonic()

    def sleep_until_age(seconds):
        time.sleep(max(0, post_time + seconds - time.monotonic()))

    sleep_until_age(0.75 * RETENTION_SECONDS)
    if not IS_CONTROL:
        run_cli("post", "other", "YOUNGER-MESSAGE", "-c", "beta")
        wait_until(lambda: find_files_with("archive", "YOUNGER-MESSAGE"), 10, "the younger message is archived")
    node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    run_cli("post", realm, "after the transfer", "-c", "beta")
    wait_until(lambda: find_files_with("archive", MARKER), 15, "the transferred message is archived")
    # The bound: the period, a tenth of it, two maintenance passes of 10 s and two intervals of 2 s.
    sleep_until_age(1.1 * RETENTION_SECONDS + 24)
    status, file_count = read_body_status(realm, event_id, "beta"), len(find_files_with("archive", MARKER))
    return (
        file_count == 0,
        f"at age {time.monotonic() - post_time:.0f} s with message_retention={RETENTION_SECONDS}s, "
        f"body_status is {status} and {file_count} archive objects hold the body",
    )


run_case(run_scenario, EXPECTED)
