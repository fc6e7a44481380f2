"""A recovery closes a realm for good if the backup names a member that the consortium has since withdrawn.

After the backup, beta is removed from the realm and withdrawn, as operations.md describes. alpha is then restored.
The control takes the backup after the removal.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "after the recovery the realm serves its backed-up post, and takes commits"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    node = alpha.nodes[0]
    beta_id = beta.nodes[0].get_operator_json("/status")["organization"]
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("post", realm, "backed-up post", "-c", "alpha")
    if not IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    run_cli("realm", "remove-organization", realm, "beta", "-c", "alpha")
    if IS_CONTROL:
        node.run_command("station", "backup", "alpha.backup")
    run_cli("consortium", "withdraw", "beta")
    node.run_command("consortium", "update", "consortium.json")
    time.sleep(1)
    alpha.restore_backup("alpha.backup")
    recovery = alpha.recover_station("--wait", 3, "--skip-unreachable")
    # For 30 s after a start, the realm list waits for all realms.
    time.sleep(0 if IS_CONTROL else 25)
    options = ["-c", "alpha", "--retry-timeout", "4s"]
    results = {
        "events": run_cli("events", realm, *options, check=False),
        "post": run_cli("post", realm, "after the recovery", *options, check=False),
        "successor": run_cli("realm", "create", "successor", "--predecessor", realm, *options, check=False),
    }
    if results["post"].returncode:
        results["remove-organization"] = run_cli("realm", "remove-organization", realm, beta_id, *options, check=False)
    actual = "; ".join(f"{name}: status {result.returncode} {result.stderr[:90]}" for name, result in results.items())
    return not any(result.returncode for result in results.values()), f"recover: {summarize_result(recovery)}; {actual}"


run_case(run_scenario, EXPECTED)
