"""A recovery that never ends must still delete its copy of a realm that has left since the backup.

gamma, which is in no realm, is stopped and skipped. `--control` leaves it running.
"""

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, summarize_result, wait_until

EXPECTED = "alpha releases the realm, which takes a post after a later return"


def transfer_realm(realm, target):
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", target.nodes[0].directory)
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    return run_cli("post", realm, f"at {target.name}", "-c", "alpha", check=False)


def run_scenario():
    alpha, beta, gamma = map(Organization, ["alpha", "beta", "gamma"])
    (node,) = alpha.nodes
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    node.run_command("station", "backup", "alpha.backup")
    assert transfer_realm(realm, beta).returncode == 0
    if not IS_CONTROL:
        gamma.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 3, "--skip-unreachable")
    if not wait_until(lambda: node.get_operator_json("/counters")["station_realms_released"], 60):
        return False, "alpha has not released the realm after 60 s"
    post = transfer_realm(realm, alpha)
    return post.returncode == 0, f"the post after the return: {summarize_result(post)}"


run_case(run_scenario, EXPECTED)
