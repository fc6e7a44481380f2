"""An owner submits a transfer whose new station the consortium has withdrawn since `accept-transfer`.

The realm's station knows of the withdrawal. The realm must still take commits. The control withdraws nobody.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    beta.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
    if not IS_CONTROL:
        run_cli("consortium", "withdraw", "beta")
        alpha.nodes[0].run_command("consortium", "update", "consortium.json")
    transfer = run_cli("realm", "transfer", "acceptance.json", "-c", "alpha", check=False)
    post = run_cli("post", realm, "after the transfer", "-c", "alpha", "--retry-timeout", "15s", check=False)
    return post.returncode == 0, f"transfer: {summarize_result(transfer)}; post: {summarize_result(post)}"


run_case(run_scenario, "the realm takes commits")
