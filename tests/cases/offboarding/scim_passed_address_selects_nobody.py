"""`person offboard` of an address that has passed to another user never selects its former holder.

The new holder has it in another letter case. The command runs while they are live, and again after their deactivation.
In the control the first user has never had the address.
"""

from harness import IS_CONTROL, Organization, run_cli, run_comparison_case
from harness.scenarios.access_support import start_scim_server
from harness.scenarios.reports_support import is_credential_live


def run_scenario():
    server, _ = start_scim_server(Organization("alpha"))
    path = server.provision_user("first@example.org" if IS_CONTROL else "sam@example.org", "dana")
    assert server.patch_user(path, userName="sam.former@example.org").status == 200
    assert server.log_in()[0]
    path, results = server.provision_user("Sam@example.org", "sam"), []
    for _ in range(2):
        run_cli("person", "offboard", "sam@example.org", "-c", "alpha-admin", check=False)
        results.append(is_credential_live("login.json"))
        assert server.patch_user(path, active=False).status == 200
    return [True, True], results


run_comparison_case(run_scenario)
