"""A trial restore on a former server must only read the archive, also if that server never learned of its replacement.

Promise: REC-10. All three servers hold a valid `archive-owner.bin`. Node 0 is killed and removed, and its server later
hosts a trial, during an outage. The control recovers on the station's present servers, which needs no command.
"""

import shutil
import signal

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    retry_cli,
    run_comparison_case,
    run_json,
    stop_servers,
    wait_for_manifest,
    wait_until,
)

MARKER = "ARCHIVED-BODY"


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    former_node, *nodes = create_organization("alpha", 3, tables)
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_manifest(MARKER)
    former_node.run_command("station", "backup", "alpha.backup")
    former_node.kill_server()
    nodes[0].retry_command("node", "remove", 0)
    stop_servers(nodes, signal.SIGKILL)

    if IS_CONTROL:
        node = nodes[0]
        restore_backup(node, "alpha.backup", nodes[1:])
    else:
        node = former_node
        shutil.rmtree(node.data_directory)
        node.run_command("station", "restore", "alpha.backup")
        node.start_server()
        for index in 1, 2:
            node.retry_command("node", "remove", index)
    recover_station(node, "alpha")
    retry_cli("message", "redact", realm, event_id, "-c", "alpha", "--endpoint", node.url)
    return IS_CONTROL, bool(wait_until(lambda: not find_files_with("archive", MARKER), 25))


run_comparison_case(run_scenario)
