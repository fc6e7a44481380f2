"""Members with a node of 0.3.0 get no succession on any route, and follow the realm after their upgrade.

beta runs 0.3.0. gamma has two upgraded nodes, one of which leads, and one of 0.3.0. delta is upgraded, and can relay
and serve history. With `--control` every node runs this version.
"""

import time

from harness import (
    BINARY,
    BINARY_0_3_0,
    IS_CONTROL,
    create_organization,
    create_realm,
    find_leader,
    post_lines,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    start_servers,
    stop_servers,
    summarize_result,
    wait_for_head,
    wait_until,
)

RELAY_TABLE = "[federation.relay]\nmin_organization_count = 2\nmin_deliveries_per_second = 1\n"


def upgrade_node(node):
    node.binary = BINARY
    node.restart_server()
    node.wait_until_ready()


def elect_upgraded_leader(nodes):
    """Make one of the first two `nodes` the leader."""
    if find_leader(nodes) is nodes[2]:
        nodes[2].stop_server()
        find_leader(nodes[:2])
        nodes[2].start_server()
        nodes[2].wait_until_ready()


def run_scenario():
    old_binary = BINARY if IS_CONTROL else BINARY_0_3_0
    (station,), (current,) = create_organization("alpha"), create_organization("delta")
    (old,), mixed = create_organization("beta", binary=old_binary), create_organization("gamma", 3, binary=old_binary)
    for node in mixed[:2]:
        upgrade_node(node)
    elect_upgraded_leader(mixed)
    members = ["beta", "gamma", "delta"]
    realm, other_realm = (
        create_realm("project", "alpha", *members),
        create_realm("other", "delta", "alpha", "beta", "gamma"),
    )
    station.restart_server(RELAY_TABLE)
    station.wait_until_ready()
    wait_for_head(realm, station, old, current, *mixed)
    station.run_command("station", "backup", "alpha.backup")
    stop_servers([old, current, *mixed])
    lost_cursor = run_json("record", "put", realm, "key", "lost", "-c", "alpha")["cursor"]
    lost_number = int(lost_cursor.split(".")[0])
    restore_backup(station, "alpha.backup")
    start_servers([old, current, *mixed])
    elect_upgraded_leader(mixed)
    recover_station(station, "alpha")

    retry_cli("record", "put", realm, "key", "confirmed", "--expect", "absent", "-c", "alpha")
    post_lines(realm, "alpha", [f"line {index}" for index in range(50)])
    cursor = run_json("post", realm, "last", "-c", "alpha")["cursor"]
    wait_for_head(realm, station, current)
    waiting_nodes = [] if IS_CONTROL else [old, *mixed]
    if waiting_nodes:
        # A restart makes it pull the history, from the station and from the members.
        old.restart_server()
        warnings = wait_until(lambda: station.run_command("doctor", check=False).stdout.count(realm) >= 2, 30, "doctor")
        report = station.run_command("doctor", check=False).stdout
        assert warnings and "beta gets no commits" in report and "gamma gets no commits" in report, report
        assert "delta gets no commits" not in report, report
        old.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
        assert "upgrade_required" in transfer.stderr, summarize_result(transfer)
        time.sleep(6)
        retry_cli("post", other_realm, "unaffected", "-c", "delta")
        wait_for_head(other_realm, current, *waiting_nodes)
    for node in waiting_nodes:
        head = node.get_operator_json(f"/realms/{realm}/head")
        assert head["commit_number"] == lost_number - 1, f"{node.name} has {head}"
        assert "malformed" not in node.read_log(), f"{node.name} has got a frame that it cannot decode"

    for node in [old, mixed[2]]:
        upgrade_node(node)
    wait_for_head(realm, station, old, *mixed)
    results = []
    for name in members:
        retry_cli("events", realm, "--after", cursor, "-c", name)
        results.append(run_cli("events", realm, "--after", lost_cursor, "-c", name, check=False))
    return all("invalid_cursor" in result.stderr for result in results), str(list(map(summarize_result, results)))


run_case(run_scenario, "the members wait without a malformed frame, and refuse the lost cursor after their upgrade")
