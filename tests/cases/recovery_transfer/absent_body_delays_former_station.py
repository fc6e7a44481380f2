"""A former station's recovery must not wait until the new station has denied a body of the realm that has left.

A denial counts only once the mirror has the new station's head, which it refuses until the recovery has every report.
An earlier recovery has lost the body, which is in a private circle. The control posts none there.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    post_message,
    run_case,
    run_cli,
    summarize_result,
    transfer_realm,
    wait_for_head,
)


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", 3)
    (node,), realm = alpha.nodes, create_realm("project", "alpha", "beta")
    run_cli("circle", "create", f"{realm}/private", "-c", "alpha")
    node.run_command("station", "backup", "first.backup")
    post_message(realm if IS_CONTROL else f"{realm}/private", "posted after the first backup")
    wait_for_head(realm, node, *beta.nodes)
    alpha.restore_backup("first.backup")
    alpha.recover_station()

    node.run_command("station", "backup", "second.backup")
    # The first page of a pull requests 32 commits. After its own recovery, the new station has a
    # certificate of none of them, so it extends that page into its own tenure.
    for index in range(40):
        post_message(realm, f"earlier {index}")
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    transfer_realm(realm, beta.nodes[0], "alpha")
    for index in range(32):
        post_message(realm, f"later {index}", "beta")
    wait_for_head(realm, *beta.nodes, node)
    beta.restore_backup("beta.backup")
    beta.recover_station()
    post_message(realm, "last", "beta")
    alpha.restore_backup("second.backup")
    recovery = alpha.recover_station("--wait", 40, check=False)
    return recovery.returncode == 0, f"station recover: {summarize_result(recovery)}"


run_case(run_scenario, "station recover exits with 0, since every node runs")
