"""While the station is down, a removed member's error on a mirror shows whether a cursor is beyond the head.

Promise: AUTH-21. A colleague stays a member, so the mirror follows the realm. The control leaves the station running.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, wait_until

EXPECTED = "`events` fails with the same error for a cursor before the head and for one beyond it"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    leaver = beta.add_person("leaver")
    realm = create_realm("project", "alpha", "beta", "leaver", is_accepted=False)
    run_cli("member", "remove", realm, leaver, "-c", "alpha")
    assert wait_until(lambda: run_cli("events", realm, "-c", "leaver", check=False).returncode, 30)
    if not IS_CONTROL:
        alpha.stop_servers()

    def read_error(cursor):
        result = run_cli("events", realm, "--after", cursor, "-c", "leaver", "--retry-timeout", "5s", check=False)
        return next(
            (code for code in ("not_realm_member", "replica_behind") if code in result.stderr), result.returncode
        )

    errors = [read_error(cursor) for cursor in ("1.0", "100.0")]
    is_refused = [error == "not_realm_member" for error in errors]
    return 0 not in errors and is_refused[0] == is_refused[1], errors


run_case(run_scenario, EXPECTED)
