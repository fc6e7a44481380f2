"""A recovery hides a realm that returned to the station after the backup, if its members have dropped commits.

OPS-7, OPS-25: the realm takes no commits and serves no reads, but `station recover` does not name it, `doctor` passes,
and its owner's `realm list` is empty without `is_incomplete`. In the control the realm is never transferred.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    get_doctor_line,
    hide_backups,
    invite_person,
    post_filler,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

EXPECTED = "the realm takes a post, or `station recover` and `doctor` name it and the realm list is incomplete"
MEMBER_TABLES = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "AFTER-THE-BACKUP"


def transfer_realm(realm, new_station):
    path = f"{new_station.directory}-acceptance.json"
    new_station.run_command("station", "accept-transfer", realm, "--output", path)
    run_cli("realm", "transfer", path, "-c", "alpha")
    run_cli("post", realm, "after the transfer", "-c", "alpha")
    time.sleep(3)


def run_scenario():
    hide_backups()
    (station,), (member,) = create_organization("alpha"), create_organization("beta", tables=MEMBER_TABLES)
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    if not IS_CONTROL:
        transfer_realm(realm, member)
    station.run_command("station", "backup", "station.backup")
    if not IS_CONTROL:
        transfer_realm(realm, station)
    run_cli("post", realm, MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(member.directory / "data", MARKER), 30, "the member stores the post")
    post_filler(realm, "alpha", 30 << 20)
    wait_until(lambda: not find_files_with(member.directory / "data", MARKER), 60, "the member drops the post")
    event_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 60, "the member has the last post")

    station.kill_server()
    shutil.rmtree(station.directory / "data")
    station.run_command("station", "restore", "station.backup")
    station.start_server()
    recovery = recover_station(station, "alpha", "--wait", 10, check=False)
    is_named = recovery.returncode != 0 and realm in recovery.stderr
    post = run_cli("post", realm, "after the recovery", "-c", "beta", "--retry-timeout", "5s", check=False)
    if post.returncode == 0:
        return True, "the realm takes a post"
    is_reported = wait_until(lambda: realm in station.run_command("doctor", check=False).stdout, 40)
    listing = run_json("realm", "list", "-c", "alpha")
    return is_named and is_reported and listing["is_incomplete"], (
        f"a post exits with status {post.returncode}; named by recover: {is_named}; "
        f"doctor: {get_doctor_line(station, 'realms')}; "
        f"realm list: {listing}"
    )


run_case(run_scenario, EXPECTED)
