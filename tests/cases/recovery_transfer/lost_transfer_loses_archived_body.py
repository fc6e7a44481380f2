"""A recovery must return a private body that the new station of a lost transfer has in its archive.

Promise: OPS-6. Both stations are restored from earlier backups. A third organization has every commit except the
transfer, and is not in the private circle. In the control it has the transfer too.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    find_files_with,
    post_message,
    read_body_status,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    transfer_realm,
    wait_for_head,
    wait_for_manifest,
    wait_until,
)

MARKER = "ARCHIVED-PRIVATE-MARKER"
LOCAL_HISTORY_SECONDS = 10


def run_scenario():
    storage_table = f'[storage]\nmin_local_history = "{LOCAL_HISTORY_SECONDS}s"\n'
    alpha, gamma = Organization("alpha"), Organization("gamma")
    beta = Organization("beta", tables=storage_table + create_archive_table("archive", "1s"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", f"{realm}/private", MARKER, "-c", "alpha")["event_id"]
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    # The post becomes old enough for the archive before the later commits do.
    time.sleep(LOCAL_HISTORY_SECONDS)
    post_message(realm, "recent")
    wait_for_head(realm, alpha.nodes[0], gamma.nodes[0])
    if not IS_CONTROL:
        gamma.stop_servers()
    transfer_realm(realm, beta.nodes[0], "alpha")
    if IS_CONTROL:
        wait_for_head(realm, alpha.nodes[0], gamma.nodes[0])
    wait_for_manifest(MARKER)
    for organization in (alpha, beta):
        organization.stop_servers(signal.SIGKILL)
    if not IS_CONTROL:
        gamma.start_servers()
    for organization in (alpha, beta):
        organization.restore_backup(f"{organization.name}.backup")
    # In the control this recovery waits for the former station's.
    beta.recover_station("--wait", 10, check=False)
    wait_for_head(realm, gamma.nodes[0], beta.nodes[0])
    recovery = alpha.recover_station("--wait", 25, check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    if body_status == "available" and not IS_CONTROL:
        count_releases = lambda: beta.nodes[0].get_operator_json("/counters")["station_realms_released"]
        if not wait_until(count_releases, 60):
            return False, "the new station keeps its copy although the former station has recovered"
    return body_status == "available", (
        f"station recover at the former station: {summarize_result(recovery, 600)}; the post is {body_status}; "
        f"{len(find_files_with('archive', MARKER))} objects of the archive have its text"
    )


run_case(run_scenario, "the private post is available, and the copy of the lost transfer is deleted afterwards")
