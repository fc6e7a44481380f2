"""A station that takes a realm over during its rolling upgrade from 0.3.0 never learns the realm's generation.

alpha loses a record's value in a recovery. beta accepts the transfer, and two of its three nodes are then upgraded.
One of them leads when alpha commits the transfer without a copy, as earlier releases did. A new acceptance must be refused.
The control upgrades all nodes after the transfer.
"""

from harness import (
    BINARY,
    BINARY_0_3_0,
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

EXPECTED = "after the upgrade both organizations give the same cursors and refuse the lost version"


def upgrade_node(node):
    node.stop_server()
    node.binary = BINARY
    node.start_server()
    node.wait_until_ready()


def run_scenario():
    beta, alpha = Organization("beta", 3, binary=BINARY_0_3_0), Organization("alpha", binary=BINARY_0_3_0)
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")

    beta.stop_servers()
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    lost_version = int(lost_cursor.split(".")[0]) * 4096
    alpha.restore_backup("alpha.backup")
    beta.start_servers()
    alpha.nodes[0].run_command("station", "recover", alpha.certify_key())
    alpha.nodes[0].server_options = ['--fault-injection={"transfer":"commit_before_copy"}']
    upgrade_node(alpha.nodes[0])
    run_cli("record", "put", realm, "key", "confirmed", "--expect", "absent", "-c", "alpha")

    options = ["--output", "acceptance.json", "--config", beta.nodes[0].directory]
    retry_cli("station", "accept-transfer", realm, *options, binary=BINARY_0_3_0)
    old_nodes = beta.nodes[0 if IS_CONTROL else 2 :]
    if not IS_CONTROL:
        for node in beta.nodes[:2]:
            upgrade_node(node)
        # An upgraded node takes over as leader.
        beta.nodes[2].stop_server()
        retry_cli("post", realm, "during the upgrade", "-c", "beta")
        beta.nodes[2].start_server()
        beta.nodes[2].wait_until_ready()
        refusal = beta.nodes[0].run_command(
            "station", "accept-transfer", realm, "--output", "refused.json", check=False
        )
        assert "upgrade_required" in refusal.stderr, summarize_result(refusal)
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "alpha")
    for node in old_nodes:
        upgrade_node(node)

    def is_lost_cursor_refused():
        return "invalid_cursor" in run_cli("events", realm, "--after", lost_cursor, "-c", "beta", check=False).stderr

    wait_until(is_lost_cursor_refused, 15)
    cursors = [run_json("post", realm, "after the upgrade", "-c", context)["cursor"] for context in ["alpha", "beta"]]
    put = run_cli("record", "put", realm, "key", "stale", "--expect", lost_version, "-c", "beta", check=False)
    value = run_cli("record", "get", realm, "key", "-c", "beta").stdout
    return value == "confirmed" and len(cursors[0]) == len(cursors[1]), (
        f"cursors of consecutive posts: {cursors}; put --expect {lost_version}: {summarize_result(put)}; "
        f"the value is {value!r}"
    )


run_case(run_scenario, EXPECTED)
