"""A member has dropped the old history of a realm, and rebuilds its mirror for a damaged state while the station is lost.

The station is restored from a backup that has the dropped commits and lacks the last post. Every commit is intact on one
of the two nodes, so the recovery must end with that post. `--control` damages nothing.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    log_progress,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    run_cli,
    run_comparison_case,
    run_json,
    wait_for_head,
    wait_until,
)
from harness.scenarios.mirror_damage import damage_mirror_files

MEMBER_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (station,), (member,) = create_organization("alpha"), create_organization("beta", 1, MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    run_cli("post", realm, "FIRST-POST", "-c", "alpha")
    post_filler(realm, "alpha", 34 << 20)
    wait_until(lambda: not find_files_with(member.data_directory / "mirror", "FIRST-POST"), 60, "the drop")
    station.run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, "LAST-POST", "-c", "alpha")["event_id"]
    wait_for_head(realm, station, member)
    station.kill_server()
    member.stop_server()
    if not IS_CONTROL:
        damage_mirror_files(member, "*.snapshot")
    member.start_server()
    member.wait_until_ready()
    restore_backup(station, "alpha.backup")
    recovery = recover_station(station, "alpha", "--wait", 40, check=False)
    log_progress(recovery.stderr + member.run_command("doctor", check=False).stdout)
    return (0, "available"), (recovery.returncode, read_body_status(realm, event_id, "alpha"))


run_comparison_case(run_scenario)
