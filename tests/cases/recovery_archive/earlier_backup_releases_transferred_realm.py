"""A backup from before a transfer lacks the realm, so a full member must not drop the realm's earlier commits for it.

Promise: OPS-6. No station has an archive. The former station is the only other member. In the control the new station's
backup follows the transfer.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    transfer_realm,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    (former_station,) = create_organization("alpha", tables=SMALL_TABLE)
    (station,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    post_filler(realm, "alpha", 4 << 20)
    if not IS_CONTROL:
        station.run_command("station", "backup", "beta.backup")
    transfer_realm(realm, station, "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    if IS_CONTROL:
        station.run_command("station", "backup", "beta.backup")
    post_filler(realm, "beta", 50 << 20)
    wait_until(lambda: "has used its share" in former_station.read_log(), 60, "the pause")

    is_kept = bool(find_files_with(former_station.data_directory, MARKER))
    restore_backup(station, "beta.backup")
    recovery = recover_station(station, "beta", "--wait", 30, check=False)
    status = read_body_status(realm, event_id, "beta")
    return status == "available", f"the member keeps it: {is_kept}; recover: {summarize_result(recovery)}; {status}"


run_case(run_scenario, "the post from before the transfer comes back")
