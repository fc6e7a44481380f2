"""A post that commits during the station's last backup must survive the restore of that backup.

Promise: OPS-6. The station has no archive, and its followers' disks are slow for a moment. Another station then fills
the member. The control takes the backup after the post's receipt.
"""

import json
import subprocess
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    attach_strace,
    build_cli_command,
    create_realm,
    find_files_with,
    find_leader,
    post_filler,
    read_body_status,
    run_case,
    run_cli,
    start_process,
    summarize_result,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'
SLOW_DISK_OPTIONS = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1500ms"]
MARKER = "DURING-THE-BACKUP"


def post_during_backup(station, realm):
    """Return the id of a post that the leader has proposed before `last.backup`, and that commits after its start."""
    leader = find_leader(station.nodes)
    tracers = [attach_strace(node, *SLOW_DISK_OPTIONS) for node in station.nodes if node is not leader]
    command = build_cli_command("post", realm, MARKER, "--json", "-c", "alpha", "--endpoint", leader.url)
    post = start_process(command, "post.log", stdout=subprocess.PIPE)
    wait_until(lambda: find_files_with(leader.data_directory / "raft", MARKER), 30, "the proposal", 0.05)
    if IS_CONTROL:
        post.wait()
    leader.run_command("station", "backup", "last.backup")
    for tracer in tracers:
        tracer.terminate()
    return json.loads(post.communicate()[0])["event_id"]


def run_scenario():
    alpha = Organization("alpha", 3)
    (member,) = Organization("beta", tables=MEMBER_TABLE).nodes
    (other_station,) = Organization("gamma").nodes
    realm, other_realm = create_realm("project", "alpha", "beta"), create_realm("other", "gamma", "beta")
    alpha.nodes[0].run_command("station", "backup", "first.backup")
    event_id = post_during_backup(alpha, realm)
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 30, "the member serves the post")
    post_filler(other_realm, "gamma", 8 << 20)
    # A member keeps a realm's last commit.
    run_cli("post", realm, "a later post", "-c", "alpha")
    post_filler(other_realm, "gamma", 26 << 20)
    other_station.run_command("station", "backup", "other.backup")
    is_dropped = wait_until(lambda: not find_files_with(member.data_directory, MARKER), 60, interval_seconds=1)
    is_in_backup = MARKER.encode() in Path("last.backup").read_bytes()

    alpha.restore_backup("last.backup")
    recovery = alpha.recover_station("--wait", 10, check=False)
    status = read_body_status(realm, event_id, "alpha")
    return (
        status == "available",
        f"{is_in_backup=}, {is_dropped=}; recover: {summarize_result(recovery, 600)}; {status}",
    )


run_case(run_scenario, "the confirmed post comes back")
