"""A former station must not delete its governed copy for a mirror that has dropped commits which no backup has.

Promise: OPS-6, OPS-9. That mirror dates from before the station's tenure, whose only commit is the next transfer. The
last station's first backup precedes it. After the second one the copy must go. The control takes only the second.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    create_organization("alpha")
    (former_station,), (station,) = create_organization("beta", tables=SMALL_TABLE), create_organization("gamma")
    realm, other_realm = create_realm("project", "alpha", "beta", "gamma"), create_realm("other", "alpha", "beta")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 1 << 20)

    def has_post():
        return bool(find_files_with(former_station.data_directory, MARKER))

    def is_released():
        return not any(copy["is_governed"] for copy in former_station.get_disk_usage()["realms"])

    wait_until(has_post, 60, "the mirror has the post")
    post_filler(other_realm, "alpha", 22 << 20)
    wait_until(lambda: not has_post(), 120, "the mirror drops the post", 1)
    run_cli("member", "leave", other_realm, "-c", "beta")
    has_room = lambda: former_station.get_disk_usage()["used_bytes"] < 12 << 20
    wait_until(has_room, 120, "the mirror drops the other realm", 1)
    if not IS_CONTROL:
        station.run_command("station", "backup", "first.backup")
    transfer_realm(realm, former_station, "alpha")
    wait_until(lambda: "has taken over a realm" in former_station.read_log(), 60, "the first takeover")
    transfer_realm(realm, station, "alpha")
    retry_cli("post", realm, "after the transfers", "-c", "gamma")
    wait_until(lambda: is_released() or "the mirror has dropped" in former_station.read_log(), 120, "the decision")
    is_kept = IS_CONTROL or not is_released() or bool(find_files_with(former_station.data_directory / "mirror", MARKER))
    station.run_command("station", "backup", "second.backup")
    has_released = wait_until(is_released, 120)
    return is_kept and bool(has_released), f"{is_kept=}, {has_released=}"


run_case(run_scenario, "the former station keeps its governed copy until the second backup")
