"""An upgraded station must archive and erase while a minority is down, also if that is the node it upgraded first.

Promise: AUTH-10. The operator runs `archive take-over` on a follower after each stage of the upgrade, so the station's
state machine never reaches this version. The control stops the first node before its upgrade.
"""

import time

from harness import (
    BINARY_0_3_0,
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    find_leader,
    get_doctor_line,
    retry_cli,
    run_case,
    run_json,
    start_servers,
    stop_servers,
    wait_for_manifest,
    wait_until,
)

MARKER = "ARCHIVED-BODY"
STORAGE_TABLE = '[storage]\nmin_local_history = "1s"\n'


def run_scenario():
    *nodes, first_node = create_organization(
        "alpha", 3, STORAGE_TABLE + create_archive_table("archive", "1s"), binary=BINARY_0_3_0
    )
    realm = create_realm("project", "alpha", binary=BINARY_0_3_0)
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_manifest(MARKER)
    if not IS_CONTROL:
        first_node.binary = None
        first_node.restart_server()
        first_node.run_command("archive", "take-over")
        # No interface shows the ownership record, which a node updates every 250 ms.
        time.sleep(5)
    first_node.kill_server()
    stop_servers(nodes)
    for node in nodes:
        node.binary = None
    start_servers(nodes)
    leader = find_leader(nodes)
    next(node for node in nodes if node is not leader).retry_command("archive", "take-over")
    retry_cli("message", "redact", realm, event_id, "-c", "alpha")
    is_erased = bool(wait_until(lambda: not find_files_with("archive", MARKER), 30))
    return is_erased, f"the body is erased: {is_erased}; doctor: {get_doctor_line(find_leader(nodes), 'archive')}"


run_case(run_scenario, "the redacted body leaves the archive")
