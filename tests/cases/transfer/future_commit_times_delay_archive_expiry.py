"""A message must leave the archive after `message_retention`, also if a former station's commit times were in the future.

Promise: storage.md, "Retention". That station's clock is 20 minutes ahead for one commit, and the message is posted
after the transfer. The control has no step.
"""

import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    enable_faketime,
    find_files_with,
    retry_cli,
    run_case,
    run_json,
    set_clock_offset,
    transfer_realm,
    wait_until,
)

RETENTION_SECONDS, TIMEOUT_SECONDS = 20, 60
STORAGE_TABLE = f'[storage]\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\nmessage_retention = "{RETENTION_SECONDS}s"\n'
MARKER = "AFTER-THE-TRANSFER"


def run_scenario():
    (former_station,) = create_organization("alpha", tables=STORAGE_TABLE, prepare_node=enable_faketime)
    (station,) = create_organization("beta", tables=STORAGE_TABLE + create_archive_table("archive"))
    realm = create_realm("project", "alpha", "beta")
    set_clock_offset(former_station, "+0" if IS_CONTROL else "+20m")

    def is_commit_ahead():
        run_json("post", realm, "during the step", "-c", "alpha", env=former_station.process_options["env"])
        return run_json("realm", "show", realm, "-c", "beta")["head"]["timestamp"] > (time.time() + 600) * 1000

    wait_until(lambda: IS_CONTROL or is_commit_ahead(), 60, "a commit time in the future", 1)
    set_clock_offset(former_station, "+0")
    transfer_realm(realm, station, "alpha")
    retry_cli("post", realm, MARKER, "-c", "beta")
    wait_until(lambda: find_files_with("archive", MARKER), 60, "the message is archived")
    has_expired = wait_until(lambda: not find_files_with("archive", MARKER), TIMEOUT_SECONDS, interval_seconds=1)
    return has_expired, f"{has_expired=}"


run_case(run_scenario, f"the message leaves the archive within {TIMEOUT_SECONDS} s")
