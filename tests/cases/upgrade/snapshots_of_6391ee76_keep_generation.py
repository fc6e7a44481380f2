"""A recovered and a closed realm of 6391ee76 keep their cursors and settings through a rolling upgrade.

Snapshots pass in both directions between the two builds. The control upgrades no node.
"""

import json

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_json,
)
from harness.scenarios.rolling_upgrade import catch_up_by_snapshot


def run_scenario():
    alpha = Organization("alpha", 3, binary=BINARY_6391EE76)
    recovered_realm = create_realm("recovered", "alpha", binary=BINARY_6391EE76)
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    run_cli("post", recovered_realm, "lost with the disks", "-c", "alpha")
    alpha.restore_backup("alpha.backup")
    alpha.recover_station()
    for node in alpha.nodes:
        node.wait_until_ready(60)
    retry_cli("post", recovered_realm, "after the recovery", "-c", "alpha")
    closed_realm = create_realm("closed", "alpha", binary=BINARY_6391EE76)
    run_cli("realm", "close", closed_realm, "-c", "alpha")

    def read_answers(node):
        options = ["-c", "alpha", "--endpoint", node.url]
        events = json.loads(retry_cli("events", recovered_realm, "--json", *options).stdout)["events"]
        return next(event["cursor"] for event in events if "after the recovery" in str(event)), run_json(
            "realm", "show", closed_realm, *options
        )["settings"]["closed"]

    expected, problems = read_answers(alpha.nodes[0]), []
    if int(expected[0].split(".")[0]) < 1 << 32:
        raise RuntimeError(f"the cursor {expected[0]} has no generation")
    first, second, last = alpha.nodes
    for node, lagging_node in [(first, first), (second, last), (last, None)]:
        log_offset = len(node.read_log())
        node.binary = BINARY_6391EE76 if IS_CONTROL else BINARY
        node.restart_server()
        if "under a new Raft id" in node.read_log()[log_offset:]:
            problems.append(f"{node.name} has not opened its ledger")
        if lagging_node:
            problems += catch_up_by_snapshot(alpha, lagging_node, recovered_realm)
        problems += [f"{other.name} answers {it}" for other in alpha.nodes if (it := read_answers(other)) != expected]
    return not problems, f"expected {expected}; problems: {problems}"


run_case(run_scenario, "every node keeps its ledger, and gives the answers from before the upgrade")
