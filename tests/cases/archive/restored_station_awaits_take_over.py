"""A station that is restored on new machines must say that its erasures wait, and do them after `archive take-over`.

Three nodes are restored from a backup and copies of `identity/`. The command runs on a follower, and must hold for
the later leaders, also after a restart of all nodes. The control restores in place, which needs no command.
"""

import shutil
import signal

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    get_doctor_line,
    recover_station,
    restore_backup,
    retry_cli,
    run_comparison_case,
    run_json,
    start_servers,
    stop_servers,
    wait_for_manifest,
    wait_until,
)

MARKERS = ["FIRST-BODY", "SECOND-BODY"]


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    nodes = create_organization("alpha", 3, tables)
    realm = create_realm("project", "alpha")
    event_ids = [run_json("post", realm, marker, "-c", "alpha")["event_id"] for marker in MARKERS]
    wait_for_manifest(MARKERS[-1])
    nodes[0].run_command("station", "backup", "alpha.backup")
    stop_servers(nodes, signal.SIGKILL)
    for node in [] if IS_CONTROL else nodes:
        shutil.copytree(node.directory / "identity", node.directory / "copy")
        shutil.rmtree(node.directory / "identity")
        (node.directory / "copy").rename(node.directory / "identity")
    restore_backup(nodes[0], "alpha.backup", nodes[1:])
    is_announced = "archive take-over" in recover_station(nodes[0], "alpha").stdout

    def redact_message(index):
        retry_cli("message", "redact", realm, event_ids[index], "-c", "alpha")
        return bool(wait_until(lambda: not find_files_with("archive", MARKERS[index]), 30))

    is_pending = not redact_message(0)
    leader = find_leader(nodes)
    is_reported = "archive take-over" in get_doctor_line(leader, "archive")
    is_verified = leader.run_command("archive", "verify", check=False).returncode == 0
    assert is_verified == IS_CONTROL and bool(find_files_with("archive", MARKERS[0])) == is_pending
    if not IS_CONTROL:
        next(node for node in nodes if node is not leader).run_command("archive", "take-over")
    wait_until(lambda: not find_files_with("archive", MARKERS[0]), 30, "the pending erasure")

    stop_servers(nodes, signal.SIGKILL)
    start_servers([node for node in nodes if node is not leader])
    return [not IS_CONTROL] * 3 + [True], [is_announced, is_pending, is_reported, redact_message(1)]


run_comparison_case(run_scenario)
