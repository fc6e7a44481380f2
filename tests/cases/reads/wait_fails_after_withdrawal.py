"""`grant revoke --wait` keeps failing for a withdrawn organization that is in no realm any more.

The steps are those of "Rename or withdraw a member". The control restarts the node after the withdrawal.
"""

import time

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "grant revoke --wait exits with status 0"


def run_scenario():
    alpha, _beta = Organization("alpha"), Organization("beta")
    alpha.add_person("dismissed")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    run_cli("realm", "remove-organization", realm, "beta", "-c", "alpha")
    run_cli("consortium", "withdraw", "beta")
    alpha.nodes[0].run_command("consortium", "update", "consortium.json")
    time.sleep(15)
    if IS_CONTROL:
        alpha.stop_servers()
        alpha.start_servers()
    revocation = run_cli("grant", "revoke", "dismissed", "--wait", "-c", "alpha-admin", check=False)
    return revocation.returncode == 0, f"it exited with {summarize_result(revocation)}"


run_case(run_scenario, EXPECTED)
