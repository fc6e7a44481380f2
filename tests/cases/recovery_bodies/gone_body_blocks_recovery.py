"""A recovery never ends if the station lacks one body in history that a running member has dropped.

OPS-6: the backup holds every commit, but one body was lost in an earlier recovery. The station asks the member for it.
The member must fetch the dropped block from the station, which serves none until that member has reported.
In the control that body is posted before the first backup, so it is never lost.
"""

import shutil

from harness import (
    IS_CONTROL,
    create_organization,
    find_files_with,
    hide_backups,
    invite_person,
    post_filler,
    recover_station,
    run_case,
    run_cli,
    wait_until,
)

EXPECTED = "the second `station recover` ends, since every node runs and the backup holds every commit"
MEMBER_TABLES = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
MARKER = "DROPPED-MESSAGE-MARKER"


def restore_backup(node, path):
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", path)
    node.start_server()


def run_scenario():
    hide_backups()
    (station,), (member,) = create_organization("alpha"), create_organization("beta", tables=MEMBER_TABLES)
    run_cli("realm", "create", "project", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    if not IS_CONTROL:
        station.run_command("station", "backup", "first.backup")
    run_cli("post", "project/private", "only the station holds this body", "-c", "alpha")
    if IS_CONTROL:
        station.run_command("station", "backup", "first.backup")
    run_cli("post", "project", MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with(member.directory / "data", MARKER), 30, "the member stores the post")
    restore_backup(station, "first.backup")
    recover_station(station, "alpha")

    post_filler("project", "alpha", 30 << 20)
    wait_until(lambda: not find_files_with(member.directory / "data", MARKER), 60, "the member drops the post")
    station.run_command("station", "backup", "second.backup")
    restore_backup(station, "second.backup")
    result = recover_station(station, "alpha", "--wait", 40, check=False)
    last_line = (result.stderr + result.stdout).splitlines()[-1]
    return result.returncode == 0, f"status {result.returncode} ({last_line})"


run_case(run_scenario, EXPECTED)
