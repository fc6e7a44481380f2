"""A first backup during a recovery lacks the commits that return later, so a full member must keep them.

Promise: OPS-6. The station recovers from a backup that it has not announced, as version 0.3.0 takes it. The member is down
until the next backup. The drop of a third station's later post shows that the member has passed the realm's commits. In
the control the station announces both backups.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    enable_fault_injection,
    find_files_with,
    post_filler,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_json,
    set_faults,
    wait_for_head,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "24 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "BEFORE-THE-RECOVERY"
LATER_MARKER = "IN-THE-LATER-REALM"


def run_scenario():
    (station,) = create_organization("alpha", prepare_node=enable_fault_injection)
    (member,) = create_organization("beta", tables=SMALL_TABLE)
    realm = create_realm("project", "alpha", "beta")
    set_faults([station], hides_backups=not IS_CONTROL)
    station.run_command("station", "backup", "unannounced.backup")
    set_faults([station])
    run_json("post", realm, MARKER, "-c", "alpha")
    post_filler(realm, "alpha", 2 << 20)
    wait_for_head(realm, station, member)
    member.stop_server()
    restore_backup(station, "unannounced.backup")
    recover_station(station, "alpha", "--wait", 2, "--skip-unreachable", check=False)
    station.run_command("station", "backup", "first.backup")
    member.start_server()
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    create_organization("gamma")
    later_realm = create_realm("later", "gamma", "beta")
    run_json("post", later_realm, LATER_MARKER, "-c", "gamma")
    wait_until(lambda: find_files_with(member.data_directory, LATER_MARKER), 60, "the member has the later post")
    post_filler(later_realm, "gamma", 24 << 20)
    wait_until(lambda: not find_files_with(member.data_directory, LATER_MARKER), 120, "the drop of the later post", 1)
    is_kept = bool(find_files_with(member.data_directory, MARKER))
    return is_kept, f"{is_kept=}"


run_case(run_scenario, "the member keeps the post")
