"""A recovery must get a closed realm's redaction from a member that holds it only in a damaged mirror's files.

The member rebuilds its mirror while the station is lost, and cannot import the realm past a damaged commit.
`--control` damages nothing.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    read_body_status,
    recover_station,
    restore_backup,
    run_cli,
    run_comparison_case,
    wait_until,
)
from harness.scenarios.mirror_damage import damage_mirror_files, flip_commit_bit, post_with_digest


def run_scenario():
    (station,), (member,) = create_organization("alpha"), create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    post_id = post_with_digest(realm, "confidential", "alpha")["event_id"]
    damaged_receipt = post_with_digest(realm, "unrelated", "alpha")
    run_cli("realm", "close", realm, "-c", "alpha")
    station.run_command("station", "backup", "alpha.backup")
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    wait_until(lambda: read_body_status(realm, post_id, "beta") == "redacted", 30, "the member applies the redaction")
    station.kill_server()
    member.stop_server()
    if not IS_CONTROL:
        flip_commit_bit(member, damaged_receipt)
        damage_mirror_files(member, "*.snapshot")
    member.start_server()
    member.wait_until_ready()
    if not IS_CONTROL:
        wait_until(lambda: list(member.data_directory.glob("mirror.damaged/*")), 30, "the rebuild")

    restore_backup(station, "alpha.backup")
    recover_station(station, "alpha")
    return "redacted", read_body_status(realm, post_id, "alpha")


run_comparison_case(run_scenario)
