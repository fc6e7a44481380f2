"""On a mirror, a removed member's pages and subscriptions fail with `replica_behind` only for a cursor beyond the head.

Promise: AUTH-21. A colleague stays a member, so the mirror follows the realm. In the control no cursor is beyond the head.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, wait_until

EXPECTED = "every read fails with not_realm_member"


def run_scenario():
    Organization("alpha")
    beta = Organization("beta")
    leaver = beta.add_person("leaver")
    realm = create_realm("project", "alpha", "beta", "leaver", is_accepted=False)
    run_cli("member", "remove", realm, leaver, "-c", "alpha")
    assert wait_until(lambda: run_cli("events", realm, "-c", "leaver", check=False).returncode, 30)
    errors = [
        run_cli(command, realm, "--after", cursor, "-c", "leaver", "--retry-timeout", "10s", check=False).stderr
        for command in ("events", "tail")
        for cursor in ("1.0", "2.0" if IS_CONTROL else "100.0")
    ]
    return all("not_realm_member" in error for error in errors), [error[:60] for error in errors]


run_case(run_scenario, EXPECTED)
