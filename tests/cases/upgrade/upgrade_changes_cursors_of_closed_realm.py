"""A closed realm keeps its cursors when its station is upgraded from 6391ee76, and all nodes accept them.

Promises: UPG-1, READ-3. Trigger: the realm had a generation, and the station was recovered again after the close. The
control leaves out that second recovery.
"""

import json

from harness import (
    BINARY,
    BINARY_6391EE76,
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_cli,
    run_comparison_case,
)


def get_last_cursor(realm, node):
    result = retry_cli("events", realm, "--json", "-c", "alpha", "--endpoint", node.url)
    return json.loads(result.stdout)["events"][-1]["cursor"]


def get_read_outcome(realm, node, cursor):
    result = run_cli("events", realm, "--json", "--after", cursor, "-c", "alpha", "--endpoint", node.url, check=False)
    return json.loads(result.stderr)["error"]["code"] if result.returncode else "accepted"


def run_scenario():
    alpha = Organization("alpha", binary=BINARY_6391EE76)
    (node,), realm = alpha.nodes, create_realm("project", "alpha", binary=BINARY_6391EE76)
    node.run_command("station", "backup", "first.backup")
    run_cli("post", realm, "lost", "-c", "alpha")
    alpha.restore_backup("first.backup")
    alpha.recover_station()
    retry_cli("post", realm, "recovered", "-c", "alpha")
    run_cli("realm", "close", realm, "-c", "alpha")
    if not IS_CONTROL:
        node.run_command("station", "backup", "second.backup")
        alpha.restore_backup("second.backup")
        alpha.recover_station()
    cursor = get_last_cursor(realm, node)
    assert get_read_outcome(realm, node, cursor) == "accepted"
    node.binary = BINARY
    node.restart_server()
    return (cursor, "accepted"), (get_last_cursor(realm, node), get_read_outcome(realm, node, cursor))


run_comparison_case(run_scenario)
