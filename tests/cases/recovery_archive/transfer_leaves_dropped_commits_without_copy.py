"""A post that a full member dropped before a transfer must survive the restore of the new station's last backup.

Promise: OPS-6. Only the former station's backup covered the post, and that station has no member left. The new station's
backup precedes the realm. The control takes it after the transfer.
"""

from harness import (
    IS_CONTROL,
    Organization,
    find_files_with,
    invite_person,
    post_filler,
    read_body_status,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    transfer_realm,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-TRANSFER"


def run_scenario():
    (former_station,), beta = Organization("alpha").nodes, Organization("beta")
    (station,), (member,) = beta.nodes, Organization("gamma", tables=MEMBER_TABLE).nodes
    if not IS_CONTROL:
        station.run_command("station", "backup", "beta.backup")
    realm = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha", "--role", "owner")
    invite_person("gamma", "project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "gamma") == "available", 30, "the member serves the post")
    post_filler(realm, "alpha", 22 << 20)
    former_station.run_command("station", "backup", "alpha.backup")
    wait_until(lambda: not find_files_with(member.data_directory, MARKER), 120, "the member drops the post", 1)
    run_cli("member", "leave", realm, "-c", "alpha")
    transfer_realm(realm, station, "beta")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    wait_until(lambda: not find_files_with(former_station.data_directory, MARKER), 120, "the release", 1)
    if IS_CONTROL:
        station.run_command("station", "backup", "beta.backup")

    beta.restore_backup("beta.backup")
    recovery = beta.recover_station("--wait", 10, check=False)
    is_available = wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 15)
    return is_available, f"recover: {summarize_result(recovery, 400)}; {is_available=}"


run_case(run_scenario, "the confirmed post comes back")
