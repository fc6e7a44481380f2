"""A partner that never reports to a recovery must not keep full members from dropping what later backups have.

Promise: B-8. That partner is no member of the realm. In the control it reports.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BETWEEN-THE-BACKUPS"


def run_scenario():
    (station,) = create_organization("alpha")
    (member,), (partner,) = create_organization("beta", tables=SMALL_TABLE), create_organization("gamma")
    realm = create_realm("project", "alpha", "beta")
    create_realm("other", "alpha", "gamma")
    station.run_command("station", "backup", "first.backup")
    if not IS_CONTROL:
        partner.stop_server()
    restore_backup(station, "first.backup")
    recover_station(station, "alpha", "--wait", 5, "--skip-unreachable", check=False)
    retry_cli("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 16 << 20)
    wait_until(lambda: find_files_with(member.data_directory, MARKER), 60, "the member stores the post")
    station.run_command("station", "backup", "second.backup")
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 60, interval_seconds=1)
    return is_dropped, f"{is_dropped=}"


run_case(run_scenario, "the member drops the post after the second backup")
