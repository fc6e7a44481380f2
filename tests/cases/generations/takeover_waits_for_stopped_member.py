"""A transfer that was accepted before a recovery closes the realm for as long as any third member is down.

beta accepts a transfer and recovers from a backup, with all reports. alpha then transfers the realm while gamma is
stopped. No override of `station recover` opens it. With `--control` beta accepts after its recovery.
"""

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, run_recovery, summarize_result

EXPECTED = "the transferred realm takes a post while gamma is stopped"


def run_scenario():
    alpha, beta, gamma = (Organization(name) for name in ("alpha", "beta", "gamma"))
    (node,) = beta.nodes
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    acceptance = ("station", "accept-transfer", realm, "--output", "acceptance.json")
    if not IS_CONTROL:
        node.run_command(*acceptance)
    node.run_command("station", "backup", "beta.backup")
    beta.restore_backup("beta.backup")
    key_path = beta.certify_key()
    run_recovery(node, key_path)
    if IS_CONTROL:
        retry_cli(*acceptance, "--config", node.directory)
    gamma.stop_servers()
    run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    post = ("post", realm, "new", "-c", "alpha", "--retry-timeout", "15s")
    first = run_cli(*post, check=False)
    if first.returncode == 0:
        return True, summarize_result(first)
    overrides = ("--wait", 1, "--skip-unreachable", "--reopen", realm, "--reopen-all")
    recovery = run_recovery(node, key_path, *overrides, check=False)
    second = run_cli(*post, check=False)
    return second.returncode == 0, (
        f"post: {summarize_result(first)}; recover --skip-unreachable --reopen: status {recovery.returncode}; "
        f"next post: {summarize_result(second)}"
    )


run_case(run_scenario, EXPECTED)
