"""A full member must drop backed-up commits of a realm whose former station's commit times were in the future.

Promise: OPS-9. That station's clock is 20 minutes ahead for one commit. The control has no step.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_faketime,
    find_files_with,
    post_filler,
    retry_cli,
    run_case,
    run_json,
    set_clock_offset,
    transfer_realm,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    (former_station,) = create_organization("alpha", prepare_node=enable_faketime)
    (station,), (member,) = create_organization("beta"), create_organization("gamma", tables=MEMBER_TABLE)
    # Members keep nothing for a station that has never taken a backup.
    station.run_command("station", "backup", "first.backup")
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_json("post", realm, MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(member.data_directory, MARKER), 30, "the member stores the post")
    set_clock_offset(former_station, "+0" if IS_CONTROL else "+20m")

    def is_commit_ahead():
        run_json("post", realm, "during the step", "-c", "alpha", env=former_station.process_options["env"])
        return run_json("realm", "show", realm, "-c", "beta")["head"]["timestamp"] > (time.time() + 600) * 1000

    wait_until(lambda: IS_CONTROL or is_commit_ahead(), 60, "a commit time in the future", 1)
    set_clock_offset(former_station, "+0")
    transfer_realm(realm, station, "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    post_filler(realm, "beta", 18 << 20)
    station.run_command("station", "backup", "second.backup")
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 40, interval_seconds=1)
    return is_dropped, f"{is_dropped=}"


run_case(run_scenario, "the member drops the post")
