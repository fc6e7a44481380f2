"""A recovery must open a realm whose last commit transfers it to the station, also if an earlier station recovers.

The realm moves from alpha to beta to gamma, and alpha and gamma lose their disks. With `--control` only gamma does.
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
    for recovery in recoveries:
        run_recovery(*recovery, "--wait", 0, check=False)
    beta.start_servers()
    statuses = [run_recovery(*recovery, "--wait", 10, check=False).returncode for recovery in recoveries]
    post = run_cli("post", realm, "after the recovery", "-c", "gamma", "--retry-timeout", "10s", check=False)
    return post.returncode == 0, f"recover: {statuses=}; post: {summarize_result(post)}"


run_case(run_scenario, "the realm takes a post after the recovery")
