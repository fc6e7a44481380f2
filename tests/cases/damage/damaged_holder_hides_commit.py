"""A recovery must not succeed without a commit whose only holder has damaged it, whether or not that holder has rebuilt its mirror.

The holder also keeps serving its other commits while no node has the damaged one. `--control` flips no bit.
"""

import time

from harness import (
    IS_CONTROL,
    certify_key,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    restore_backup,
    run_case,
    run_recovery,
    wait_until,
)
from harness.scenarios.mirror_damage import flip_bit, flip_commit_bit, post_with_digest


def run_scenario():
    (station,), (member,) = map(create_organization, ("alpha", "beta"))
    realm = create_realm("project", "alpha", "beta")
    station.run_command("station", "backup", "alpha.backup")
    receipts = [post_with_digest(realm, text, "beta") for text in ("damaged", "after the gap")]
    read_status = lambda context: read_body_status(realm, receipts[1]["event_id"], context)
    wait_until(lambda: read_status("beta") == "available", 20, "beta serves the last post")
    station.kill_server()
    member.restart_server()
    if not IS_CONTROL:
        flip_commit_bit(member, receipts[0])
    member.run_command("doctor", "--scrub", check=False)
    time.sleep(5)
    member_status = read_status("beta")

    restore_backup(station, "alpha.backup")
    key_path = certify_key(station, "alpha")
    exit_statuses = [run_recovery(station, key_path, "--wait", 8, check=False).returncode]
    if IS_CONTROL:
        return exit_statuses == [0] and read_status("alpha") == "available", f"recover exited with {exit_statuses}"

    # A damaged state of the ledger forces a rebuild, after which only the damaged files hold the last commit.
    member.stop_server()
    for path in member.directory.glob("data/mirror/*.snapshot"):
        flip_bit(path, path.stat().st_size - 1)
    member.start_server()
    member.wait_until_ready()
    exit_statuses.append(run_recovery(station, key_path, "--wait", 8, check=False).returncode)
    doctor = member.run_command("doctor", check=False).stdout
    has_last_body = bool(find_files_with(member.directory / "data/mirror.damaged", "after the gap"))
    is_reported = f"realm {realm} waits for another node" in doctor
    return member_status == "available" and 0 not in exit_statuses and has_last_body and is_reported, (
        f"beta read the later post as {member_status}; recover exited with {exit_statuses}; "
        f"the damaged files have its body: {has_last_body}; doctor: {doctor}"
    )


run_case(run_scenario, "the recovery does not succeed, and beta keeps and reports what it has")
