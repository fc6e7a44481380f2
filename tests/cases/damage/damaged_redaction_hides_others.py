"""A recovery must get a closed realm's intact redaction from a member whose copy of a later one is damaged.

A failed read must not pass for an empty list. `--control` damages nothing.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    wait_until,
)
from harness.scenarios.mirror_damage import flip_bit


def run_scenario():
    (station,), (member,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    post_ids = [run_json("post", realm, text, "-c", "alpha")["event_id"] for text in ("first", "second")]
    run_cli("realm", "close", realm, "-c", "alpha")
    station.run_command("station", "backup", "alpha.backup")
    for post_id in post_ids:
        run_cli("message", "redact", realm, post_id, "-c", "alpha")
    wait_until(lambda: read_body_status(realm, post_ids[1], "beta") == "redacted", 30, "the member's redactions")
    station.kill_server()
    member.stop_server()
    if not IS_CONTROL:
        (path,) = member.data_directory.glob("mirror/*.records")
        flip_bit(path, path.read_bytes().rindex(bytes.fromhex(post_ids[1])))
    member.start_server()
    member.wait_until_ready()

    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha", "--wait", 120, check=False)
    status = read_body_status(realm, post_ids[0], "alpha")
    return status == "redacted", f"`station recover` exits with {recovery.returncode}, and the first post is {status}"


run_case(run_scenario, "the first post stays redacted")
