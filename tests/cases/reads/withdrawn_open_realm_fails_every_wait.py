"""The station of an open realm is withdrawn, and every later `grant revoke --wait` of a member fails.

No command can end that membership. The control withdraws nobody.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result


def run_scenario():
    alpha = Organization("alpha")
    Organization("beta")
    create_realm("project", "beta", "alpha", is_accepted=False)
    if not IS_CONTROL:
        run_cli("consortium", "withdraw", "beta")
        alpha.nodes[0].run_command("consortium", "update", "consortium.json")
    alpha.add_person("carol")
    result = run_cli("grant", "revoke", "carol", "--wait", "-c", "alpha-admin", check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, "the revocation is confirmed")
