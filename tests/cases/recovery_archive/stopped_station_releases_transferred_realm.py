"""A full former station must keep a transferred realm while it does not know what the new station's backup has.

Promise: OPS-6. That backup precedes the transfer, and the new station is stopped. The drop of a third station's later post
shows that the mirror has passed the realm's commits. In the control the new station runs.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"
LATER_MARKER = "IN-THE-LATER-REALM"


def run_scenario():
    (former_station,) = create_organization("alpha", tables=SMALL_TABLE)
    (station,), _ = create_organization("beta"), create_organization("gamma")
    mirror_directory = former_station.data_directory / "mirror"
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 2 << 20)
    station.run_command("station", "backup", "beta.backup")
    transfer_realm(realm, station, "alpha")
    wait_until(lambda: find_files_with(mirror_directory, MARKER), 60, "the mirror has the post")
    if not IS_CONTROL:
        station.stop_server()
    later_realm = create_realm("later", "gamma", "alpha")
    run_json("post", later_realm, LATER_MARKER, "-c", "gamma")
    wait_until(lambda: find_files_with(mirror_directory, LATER_MARKER), 60, "the mirror has the later post")
    post_filler(later_realm, "gamma", 24 << 20)
    wait_until(lambda: not find_files_with(mirror_directory, LATER_MARKER), 120, "the mirror drops the later post", 1)
    is_kept = bool(find_files_with(mirror_directory, MARKER))
    return is_kept, f"{is_kept=}"


run_case(run_scenario, "the former station's mirror keeps the post")
