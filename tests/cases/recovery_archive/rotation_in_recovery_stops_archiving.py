"""A station that rotates its key while its recovery waits for a skipped partner must archive after that one reports.

Promise: OPS-6. In the control the key stays.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    find_files_with,
    retry_cli,
    run_case,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "64 MiB"\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 1\n'


def is_archived(realm, text):
    retry_cli("post", realm, text, "-c", "alpha")
    return bool(wait_until(lambda: find_files_with("archive", text), 60))


def run_scenario():
    alpha, beta = Organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive")), Organization("beta")
    (station,) = alpha.nodes
    realm = create_realm("project", "alpha")
    create_realm("shared", "alpha", "beta")
    station.run_command("station", "backup", "alpha.backup")
    beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 5, "--skip-unreachable", check=False)
    station.run_command("archive", "take-over")
    assert is_archived(realm, "BEFORE-THE-ROTATION")
    if not IS_CONTROL:
        alpha.rotate_station_key()
    assert is_archived(realm, "BEFORE-THE-REPORT")
    beta.start_servers()
    assert wait_until(lambda: station.get_operator_json("/station/status")["recovery"] is None, 120)
    has_archived = is_archived(realm, "AFTER-THE-REPORT")
    return has_archived, f"{has_archived=}"


run_case(run_scenario, "a post after the partner's report reaches the archive")
