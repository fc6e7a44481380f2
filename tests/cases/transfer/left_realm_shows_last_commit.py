"""While the station is down, a non-member's error shows where a node's copy of a realm that it has left ends.

Promise: AUTH-21. The organization's only member was removed, and the reader was never one.
The control keeps that member, so the node still follows the realm.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, wait_until

EXPECTED = "`events` fails with the same error for a cursor inside the copy and for one beyond it"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    beta.add_person("outsider")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    retry_cli("events", realm, "-c", "beta")
    if not IS_CONTROL:
        run_cli("member", "remove", realm, beta.person_reference, "-c", "alpha")
        assert wait_until(lambda: run_cli("events", realm, "-c", "beta", check=False).returncode, 30)
    alpha.stop_servers()

    def read_error_code(cursor):
        options = ["--after", cursor, "-c", "outsider", "--retry-timeout", "8s", "--json"]
        return json.loads(run_cli("events", realm, *options, check=False).stderr)["error"]["code"]

    codes = [read_error_code(cursor) for cursor in ("1.0", "100.0")]
    return codes.count("not_realm_member") != 1, codes


run_case(run_scenario, EXPECTED)
