"""An organization has left one realm of a partner, their other realms are closed, and the partner is withdrawn.

Its `grant revoke --wait` must succeed, since no command can remove the partner from those realms. The control
withdraws nobody.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result, wait_until


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")

    def end_realm(name, command, context):
        realm = create_realm(name, "beta", "alpha", is_accepted=False)

        def get_commit_number(organization):
            return organization.nodes[0].get_operator_json(f"/realms/{realm}/head")["commit_number"]

        expected_number = get_commit_number(beta) + 1
        run_cli(*command, realm, "-c", context)
        if not wait_until(lambda: get_commit_number(alpha) >= expected_number, 20):
            raise RuntimeError(f"alpha did not reach commit {expected_number} within 20 s")

    end_realm("left", ["member", "leave"], "alpha")
    end_realm("closed", ["realm", "close"], "beta")
    run_cli("realm", "close", create_realm("own", "alpha", "beta", is_accepted=False), "-c", "alpha")
    if not IS_CONTROL:
        run_cli("consortium", "withdraw", "beta")
        alpha.nodes[0].run_command("consortium", "update", "consortium.json")
    alpha.stop_servers()
    alpha.start_servers()

    alpha.add_person("carol")
    result = run_cli("grant", "revoke", "carol", "--wait", "-c", "alpha-admin", check=False)
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, "grant revoke --wait exits with 0")
