"""A backup must let a full member resume, also while the station time is constant after a correction of the clock.

Promise: B-8. The station has no archive, and commits while its clock is 10 minutes ahead. The control keeps the clock right.
"""

import time

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    enable_faketime,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    set_clock_offset,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (station,) = Organization("alpha", prepare_node=enable_faketime).nodes
    (member,) = Organization("beta", tables=SMALL_TABLE).nodes
    realm = create_realm("project", "alpha", "beta")

    def take_backup():
        return run_json("station", "backup", f"{time.monotonic_ns()}.backup", "--config", station.directory)["time"]

    if not IS_CONTROL:
        set_clock_offset(station, "+600")
        wait_until(lambda: take_backup() / 1000 > time.time() + 300, 30, "the clock is ahead")
        run_json("post", realm, "with the fast clock", "-c", "alpha")
        set_clock_offset(station, "+0")
        wait_until(lambda: take_backup() == take_backup(), 30, "the station time is constant")
    first_time = take_backup()
    post_filler(realm, "alpha", 24 << 20)
    event_id = run_json("post", realm, "before the last backup", "-c", "alpha")["event_id"]
    wait_until(lambda: "do not advance" in member.read_log(), 120, "the pause")
    last_time = take_backup()
    has_resumed = wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 60)
    return has_resumed, f"{has_resumed=}, {first_time=}, {last_time=}"


run_case(run_scenario, "the member resumes after the last backup")
