"""A generation that a former station starts after the transfer voids the valid tokens at the realm's station.

alpha transfers a realm to beta, and recovers without beta from a backup that precedes beta's membership. No commit is lost
or reused: beta's late report returns them all. beta then restarts. The control lets beta report in time.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_json, wait_until

EXPECTED = "beta's cursor stays valid in both organizations"


def run_scenario():
    beta, alpha = Organization("beta"), Organization("alpha")
    (node,) = beta.nodes
    realm = create_realm("project", "alpha")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    retry_cli("invite", beta.person_reference, realm, "-c", "alpha")
    retry_cli("post", realm, "hello", "-c", "beta")
    node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "after the transfer", "-c", "beta")
    node.restart_server()
    cursor = run_json("post", realm, "before the recovery", "-c", "beta")["cursor"]
    if not IS_CONTROL:
        beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--skip-unreachable", "--reopen-all", "--wait", 4)
    if not IS_CONTROL:
        beta.start_servers()
    assert wait_until(lambda: "before the recovery" in run_cli("events", realm, "-c", "alpha", check=False).stdout, 30)

    def list_errors():
        return [
            run_cli("events", realm, "--after", cursor, "-c", name, check=False).stderr.strip()
            for name in ["alpha", "beta"]
        ]

    time.sleep(3)
    before = list_errors()
    beta.stop_servers()
    beta.start_servers()
    time.sleep(4)
    after = list_errors()
    cursors = [run_json("post", realm, "last", "-c", name)["cursor"] for name in ["alpha", "beta"]]
    return not any(
        before + after
    ), f"errors of --after {cursor} at alpha and beta: {before}; after beta's restart: {after}; new cursors: {cursors}"


run_case(run_scenario, EXPECTED)
