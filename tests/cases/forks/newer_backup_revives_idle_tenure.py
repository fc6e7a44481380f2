"""A newer backup must not revive a tenure that the former station has lost, also while that station has made no commit.

The realm moves from alpha to beta, and both restore backups that precede the transfer. Beta reports, and then restores a
backup that follows the transfer. Alpha's recovery has ended by then, or with `--unfinished` still awaits gamma. The
control restores the older backup again.
"""

import json
import sys

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    run_recovery,
    summarize_result,
    transfer_realm,
    wait_until,
)

IS_UNFINISHED = "--unfinished" in sys.argv


def read_station(realm, name):
    retry_cli("post", realm, f"of {name}", "-c", name)
    return json.loads(retry_cli("--json", "realm", "show", realm, "-c", name).stdout)["head"]["station"]


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm = create_realm("project", "alpha", "beta")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    beta.nodes[0].run_command("station", "backup", "older.backup")
    transfer_realm(realm, beta.nodes[0], "alpha")
    station_id = read_station(realm, "beta")
    beta.nodes[0].run_command("station", "backup", "newer.backup")
    beta.stop_servers()
    if IS_UNFINISHED:
        gamma.stop_servers()
    alpha.restore_backup("alpha.backup")
    beta.restore_backup("older.backup")
    for organization in alpha, beta:
        run_recovery(organization.nodes[0], organization.certify_key(), "--wait", 1, check=False)

    def count_unreported(organization):
        recovery = organization.nodes[0].get_operator_json("/station/status")["recovery"]
        return len(recovery["unreported_organizations"]) if recovery else 0

    wait_until(lambda: count_unreported(alpha) == IS_UNFINISHED, 60, "beta's report")
    beta.restore_backup("older.backup" if IS_CONTROL else "newer.backup")
    key_path = beta.certify_key()
    run_recovery(beta.nodes[0], key_path, "--wait", 1, check=False)
    wait_until(lambda: count_unreported(beta) == IS_UNFINISHED, 60, "alpha's report")
    if IS_UNFINISHED:
        gamma.start_servers()
    recovery = run_recovery(beta.nodes[0], key_path, "--wait", 60 if IS_UNFINISHED or IS_CONTROL else 5, check=False)
    summary = f"recover: {summarize_result(recovery, 600)}"
    if IS_UNFINISHED or IS_CONTROL:
        stations = {read_station(realm, name) for name in ("alpha", "beta")}
        return len(stations) == 1 and (station_id in stations) != IS_CONTROL, f"{summary}; stations: {stations}"
    post = run_cli("post", realm, "of beta", "-c", "beta", "--retry-timeout", "3s", check=False)
    is_named = "without the transfer" in recovery.stdout + recovery.stderr
    is_stopped = recovery.returncode != 0 and is_named and post.returncode != 0
    return is_stopped and read_station(realm, "alpha") != station_id, f"{summary}; post: {summarize_result(post)}"


run_case(run_scenario, "one station confirms posts")
