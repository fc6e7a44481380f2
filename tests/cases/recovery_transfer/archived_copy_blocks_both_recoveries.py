"""Both stations of a transfer are lost when the new one has archived the realm's earlier commits, but not the transfer.

The realm is idle since the transfer, and a third organization has every commit. Neither recovery may wait for the other.
In the control the new station has no archive.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    post_message,
    retry_cli,
    run_case,
    summarize_result,
    transfer_realm,
    wait_for_head,
    wait_for_manifest,
)

MARKER = "ARCHIVED-MESSAGE-MARKER"
LOCAL_HISTORY_SECONDS = 10


def run_scenario():
    storage_table = f'[storage]\nmin_local_history = "{LOCAL_HISTORY_SECONDS}s"\n'
    alpha, gamma = Organization("alpha"), Organization("gamma")
    beta = Organization("beta", tables="" if IS_CONTROL else storage_table + create_archive_table("archive", "1s"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    post_message(realm, MARKER)
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    # The post becomes old enough for the archive before the later commits do.
    time.sleep(LOCAL_HISTORY_SECONDS)
    post_message(realm, "recent")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    transfer_realm(realm, beta.nodes[0], "alpha")
    wait_for_head(realm, alpha.nodes[0], gamma.nodes[0])
    if not IS_CONTROL:
        wait_for_manifest(MARKER)
    for organization in (alpha, beta):
        organization.stop_servers(signal.SIGKILL)
    for organization in (alpha, beta):
        organization.restore_backup(f"{organization.name}.backup")
    alpha.recover_station("--wait", 1, check=False)
    recovery = beta.recover_station("--wait", 25, check=False)
    if recovery.returncode == 0:
        retry_cli("post", realm, "after the recoveries", "-c", "gamma")
    return recovery.returncode == 0, f"station recover at the new station: {summarize_result(recovery)}"


run_case(run_scenario, "station recover exits with 0 and the realm takes a post, since every node runs")
