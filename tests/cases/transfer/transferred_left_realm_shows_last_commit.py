"""A non-member's error shows where a node's copy ends, if the realm was transferred after the organization left it.

Promise: AUTH-21. The control omits the transfer.
"""

import json

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, wait_until

EXPECTED = "`events` fails with the same error for a cursor inside the copy and for one beyond it"


def run_scenario():
    _, beta, gamma = Organization("alpha"), Organization("beta"), Organization("gamma")
    beta.add_person("outsider")
    realm = create_realm("project", "alpha", "beta", "gamma", is_accepted=False)
    run_cli("member", "remove", realm, beta.person_reference, "-c", "alpha")
    assert wait_until(lambda: run_cli("events", realm, "-c", "beta", check=False).returncode, 30)
    if not IS_CONTROL:
        gamma.nodes[0].run_command("station", "accept-transfer", realm, "--output", "acceptance.json")
        run_cli("realm", "transfer", "acceptance.json", "-c", "alpha")
    retry_cli("post", realm, "later", "-c", "gamma")

    def read_error_code(cursor):
        options = ["--after", cursor, "-c", "outsider", "--retry-timeout", "3s", "--json"]
        return json.loads(run_cli("events", realm, *options, check=False).stderr)["error"]["code"]

    codes = [read_error_code(cursor) for cursor in ("1.0", "100.0")]
    return codes.count("not_realm_member") != 1, codes


run_case(run_scenario, EXPECTED)
