"""A station that takes a realm over under 747dab0 never learns the realm's generation, also after its upgrade.

alpha loses a record's value in a recovery, and transfers the realm to beta, which then upgrades. The control upgrades
beta before the transfer. Needs REALMLOG_PREVIOUS_BINARY.
"""

import os

from harness import (
    BINARY,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

PREVIOUS_BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]

EXPECTED = "after the upgrade both organizations give the same cursors and refuse the lost version"


def run_scenario():
    beta, alpha = Organization("beta", binary=PREVIOUS_BINARY), Organization("alpha")
    (node,) = beta.nodes
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")

    def is_lost_cursor_refused():
        return "invalid_cursor" in run_cli("events", realm, "--after", lost_cursor, "-c", "beta", check=False).stderr

    def upgrade_node():
        node.stop_server()
        node.binary = BINARY
        node.start_server()
        node.wait_until_ready()
        wait_until(is_lost_cursor_refused, 30)

    beta.stop_servers()
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    lost_version = int(lost_cursor.split(".")[0]) * 4096
    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    alpha.recover_station()
    run_cli("record", "put", realm, "key", "confirmed", "--expect", "absent", "-c", "alpha")
    if IS_CONTROL:
        upgrade_node()
    retry_cli(
        "station",
        "accept-transfer",
        realm,
        "--output",
        "acceptance.json",
        "--config",
        node.directory,
        binary=node.binary,
    )
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "alpha")
    if not IS_CONTROL:
        upgrade_node()

    cursors = [run_json("post", realm, "after the upgrade", "-c", context)["cursor"] for context in ["alpha", "beta"]]
    put = run_cli("record", "put", realm, "key", "stale", "--expect", lost_version, "-c", "beta", check=False)
    value = run_cli("record", "get", realm, "key", "-c", "beta").stdout
    return value == "confirmed" and len(cursors[0]) == len(cursors[1]), (
        f"cursors of consecutive posts: {cursors}; put --expect {lost_version}: {summarize_result(put)}; "
        f"the value is {value!r}"
    )


run_case(run_scenario, EXPECTED)
