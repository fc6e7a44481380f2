"""A realm that a restored station takes over again after its recovery opens without a generation.

beta takes a realm over and commits a post that no member gets. It is restored from a backup without its acceptance, and
recovers without alpha, so the operator accepts the transfer again later. The control has alpha running in the recovery.
"""

from pathlib import Path

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, wait_until

EXPECTED = "the cursor of the lost post fails with invalid_cursor in both organizations"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    (node,) = beta.nodes
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    node.run_command("station", "backup", "beta.backup")
    node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    assert wait_until(lambda: "has taken over a realm" in Path(f"{node.directory}.log").read_text(), 60)
    alpha.stop_servers()
    lost_cursor = retry_cli("post", realm, "lost", "-c", "beta").stdout.split()[-1]

    beta.restore_backup("beta.backup")
    if IS_CONTROL:
        alpha.start_servers()
        beta.recover_station()
    else:
        beta.recover_station("--wait", 3, "--skip-unreachable")
        alpha.start_servers()
        assert wait_until(lambda: node.get_operator_json("/station/status")["recovery"] is None, 60)
        retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", node.directory)
    for index in range(3):
        retry_cli("post", realm, f"new-{index}", "-c", "alpha")
    pages = [run_cli("events", realm, "--after", lost_cursor, "-c", name, check=False) for name in ["alpha", "beta"]]
    listed_counts = [page.stdout.count("new-") for page in pages]
    return all("invalid_cursor" in page.stderr for page in pages), (
        f"events --after {lost_cursor}: statuses {[page.returncode for page in pages]}, {listed_counts} of 3 new posts"
    )


run_case(run_scenario, EXPECTED)
