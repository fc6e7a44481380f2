"""Both stations of a transfer are lost, and the new one's archive has commits that the former one's backup lacks.

Promise: OPS-6. The archive lacks the transfer, and a third organization has every other commit. The former station
recovers first. In the control its backup has the archived commits.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    certify_key,
    create_archive_table,
    create_realm,
    post_message,
    run_case,
    run_recovery,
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
    beta = Organization("beta", tables=storage_table + create_archive_table("archive", "1s"))
    (node,), realm = alpha.nodes, create_realm("project", "alpha", "beta", "gamma")
    node.run_command("station", "backup", "earlier.backup")
    post_message(realm, MARKER)
    node.run_command("station", "backup", "later.backup")
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    # The post becomes old enough for the archive before the later commits do.
    time.sleep(LOCAL_HISTORY_SECONDS)
    post_message(realm, "recent")
    wait_for_head(realm, node, gamma.nodes[0])
    gamma.stop_servers()
    transfer_realm(realm, beta.nodes[0], "alpha")
    wait_for_manifest(MARKER)
    for organization in (alpha, beta):
        organization.stop_servers(signal.SIGKILL)
    gamma.start_servers()
    alpha.restore_backup("later.backup" if IS_CONTROL else "earlier.backup")
    key_path = certify_key(node, "alpha")
    run_recovery(node, key_path, "--wait", 3, check=False)
    beta.restore_backup("beta.backup")
    beta.recover_station()
    recovery = run_recovery(node, key_path, "--wait", 20, check=False)
    return recovery.returncode == 0, f"station recover at the former station: {summarize_result(recovery, 700)}"


run_case(run_scenario, "station recover exits with 0, since every node runs and the third organization has the commits")
