"""A station cannot recover its own realm if its mirror policy denies that realm's first station.

Alpha takes a realm over from beta and then puts beta in `denied_stations`. The realm works, until a recovery pulls it
into the mirror from commit 0. The control has no mirror policy.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    summarize_result,
    wait_for_head,
)

EXPECTED = "with all members running, the recovery succeeds and returns the post made after the backup"


def run_scenario():
    alpha, beta, gamma = Organization("alpha"), Organization("beta"), Organization("gamma")
    node = alpha.nodes[0]
    realm = create_realm("project", "beta", "alpha", "gamma", is_accepted=False)
    node.run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    run_cli("realm", "transfer", "acceptance.json", "-c", "beta")
    run_cli("post", realm, "after the transfer", "-c", "alpha")
    if not IS_CONTROL:
        beta_id = beta.nodes[0].get_operator_json("/status")["organization"]
        alpha.stop_servers()
        with open(node.directory / "node.toml", "a") as config_file:
            config_file.write(f'[federation.mirror_policy]\ndenied_stations = ["{beta_id}"]\n')
        alpha.start_servers()
    retry_cli("station", "backup", "station.backup", "--config", node.directory)
    run_cli("post", realm, "after the backup", "-c", "alpha")
    wait_for_head(realm, node, *beta.nodes, *gamma.nodes)
    alpha.restore_backup("station.backup")
    recovery = alpha.recover_station("--wait", 40, check=False)
    page = run_cli("events", realm, "-c", "alpha", "--retry-timeout", "3s", check=False)
    has_post = "after the backup" in page.stdout
    return (
        recovery.returncode == 0 and has_post,
        f"recover exited with {summarize_result(recovery)}; the post is readable: {has_post}",
    )


run_case(run_scenario, EXPECTED)
