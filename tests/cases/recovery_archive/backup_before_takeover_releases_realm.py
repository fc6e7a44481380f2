"""A backup between a transfer's commit and its takeover lacks the realm, so a full member must not drop it for that backup.

Promise: OPS-6. The drop of a third station's later post shows that the mirror has passed the realm's commits. In the
control the backup precedes the transfer's commit.
"""

from harness import (
    IS_CONTROL,
    commit_transfers_before_copy,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"
LATER_MARKER = "IN-THE-LATER-REALM"


def run_scenario():
    commit_transfers_before_copy()
    (former_station,) = create_organization("alpha", tables=SMALL_TABLE)
    (station,), _ = create_organization("beta"), create_organization("gamma")
    mirror_directory = former_station.data_directory / "mirror"
    realm = create_realm("project", "alpha", "beta")
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 2 << 20)
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", station.directory)
    if IS_CONTROL:
        station.run_command("station", "backup", "beta.backup")
    # The owner's organization needs the certificate of the acceptance, which precedes this post.
    retry_cli("post", realm, "after the acceptance", "-c", "beta")
    station.stop_server()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    former_station.stop_server()
    station.start_server()
    if not IS_CONTROL:
        retry_cli("station", "backup", "beta.backup", "--config", station.directory)
    former_station.start_server()
    event_id = run_json("post", realm, "after the transfer", "-c", "beta", "--retry-timeout", "60s")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "alpha") == "available", 60, "the former station follows")
    later_realm = create_realm("later", "gamma", "alpha")
    run_json("post", later_realm, LATER_MARKER, "-c", "gamma")
    wait_until(lambda: find_files_with(mirror_directory, LATER_MARKER), 60, "the mirror has the later post")
    post_filler(later_realm, "gamma", 24 << 20)
    wait_until(lambda: not find_files_with(mirror_directory, LATER_MARKER), 120, "the mirror drops the later post", 1)
    is_kept = bool(find_files_with(mirror_directory, MARKER))
    return is_kept, f"{is_kept=}"


run_case(run_scenario, "the former station's mirror keeps the post")
