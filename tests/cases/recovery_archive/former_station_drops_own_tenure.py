"""A former station without room for a second copy must keep its commits until the new station's backup has them.

Promise: OPS-6, OPS-9. The first backup precedes the transfer. After the second one, the former station must follow the
realm. In the control the realm is small.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    transfer_realm,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    (former_station,) = create_organization("alpha", tables=SMALL_TABLE)
    (station,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", (1 if IS_CONTROL else 12) << 20)
    station.run_command("station", "backup", "first.backup")
    transfer_realm(realm, station, "alpha")
    event_id = run_json("post", realm, "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]

    def is_released():
        return not any(copy["is_governed"] for copy in former_station.get_disk_usage()["realms"])

    wait_until(lambda: is_released() or "do not advance" in former_station.read_log(), 120, "the release or a pause")
    is_kept = bool(find_files_with(former_station.data_directory, MARKER))
    station.run_command("station", "backup", "second.backup")
    is_following = wait_until(lambda: is_released() and read_body_status(realm, event_id, "alpha") == "available", 120)
    return is_kept and bool(is_following), f"{is_kept=}, {is_following=}"


run_case(run_scenario, "the former station keeps the post until the second backup, and then follows")
