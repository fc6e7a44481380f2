"""A recovery beside a node of commit 6391ee76 must not give a lost commit's cursor to a new one.

Promise: UPG-1. The scenario is that of generations/backup_during_return_reuses_tokens, at a station of that release, of
whose two nodes one is upgraded when `recover` first runs. The control's backup precedes the copy.
"""

from harness import BINARY, BINARY_6391EE76, Organization, create_archive_table, run_case, run_recovery
from harness.scenarios.backup_during_return import check_lost_cursor, lose_post_after_return


def run_scenario():
    alpha = Organization("alpha", binary=BINARY_6391EE76)
    beta = Organization("beta", 2, tables=create_archive_table("archive"), binary=BINARY_6391EE76)
    upgraded_node, released_node = beta.nodes
    realm, lost_cursor = lose_post_after_return(alpha, beta)
    upgraded_node.binary = BINARY
    beta.restore_backup("beta.backup")
    alpha.start_servers()
    key_path = beta.certify_key()
    if "upgrade every node" in run_recovery(upgraded_node, key_path, check=False).stderr:
        released_node.binary = BINARY
        released_node.stop_server()
        released_node.start_server()
        released_node.wait_until_listening()
    run_recovery(upgraded_node, key_path)
    upgraded_node.run_command("archive", "take-over", check=False)
    return check_lost_cursor(realm, lost_cursor)


run_case(run_scenario, "the cursor of the lost post fails with invalid_cursor in both organizations")
