"""A recovery must open a realm whose last commit transfers it to the station, also if an earlier station recovers.

The realm moves from alpha to beta to gamma, and alpha and gamma lose their disks. alpha cannot confirm its transfer
until it gets its member list, which happens after gamma has all reports. With `--control` only gamma loses its disk.
"""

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
    wait_for_head,
    wait_until,
)


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    realm, node = create_realm("project", "alpha", "beta", "gamma"), gamma.nodes[0]
    for station in alpha, gamma:
        station.nodes[0].run_command("station", "backup", f"{station.name}.backup")
    transfer_realm(realm, beta.nodes[0], "alpha")
    retry_cli("post", realm, "at beta", "-c", "beta")
    transfer_realm(realm, node, "alpha")
    wait_for_head(realm, beta.nodes[0], alpha.nodes[0], node)
    beta.stop_servers()
    lost_stations = [gamma] if IS_CONTROL else [alpha, gamma]
    for station in lost_stations:
        station.restore_backup(f"{station.name}.backup")
    recoveries = [(station.nodes[0], station.certify_key()) for station in lost_stations]
    if not IS_CONTROL:
        alpha.nodes[0].run_command("station", "recover", recoveries[0][1], "--wait", 0, check=False)
    run_recovery(*recoveries[-1], "--wait", 0, check=False)
    beta.start_servers()
    wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60, "gamma's reports")
    is_early_success = not IS_CONTROL and run_recovery(*recoveries[-1], "--wait", 1, check=False).returncode == 0
    statuses = [run_recovery(*recovery, "--wait", 90, check=False).returncode for recovery in recoveries]
    post = run_cli("post", realm, "after the recovery", "-c", "gamma", "--retry-timeout", "10s", check=False)
    is_recovered = not is_early_success and not any(statuses) and post.returncode == 0
    return is_recovered, f"recover: {is_early_success=}, {statuses=}; post: {summarize_result(post)}"


run_case(run_scenario, "`station recover` succeeds only with the realm, which then takes a post")
