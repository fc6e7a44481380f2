"""A person who was offboarded with `--keep-memberships` cannot return once their last grant's expiry has passed.

Promise: AUTH-15, and cli.md ("The person may return"). `person rotate-key --previous-bundle` copies the old expiry without
`--lifetime`, and `grant renew` refuses a revoked person. In the control the old grant has not expired.
"""

import time

from harness import IS_CONTROL, Organization, run_case, run_cli, run_json, summarize_result

EXPECTED = "`person rotate-key --previous-bundle --lifetime` gives the person a live grant"


def run_scenario():
    alpha = Organization("alpha")
    reference = alpha.add_person("leaver", "--lifetime", "1h" if IS_CONTROL else "5s")
    person = reference.partition("@")[0]
    run_cli("person", "offboard", person, "--keep-memberships", "-c", "alpha-admin")
    time.sleep(6)
    public_key = run_json("key", "generate", "new.key")["public_key"]
    options = ["--previous-bundle", "leaver.json", "--public-key", public_key, "-o", "bundle.json"]
    options += [] if IS_CONTROL else ["--lifetime", "1h"]
    result = run_cli("person", "rotate-key", person, *options, "-c", "alpha-admin", check=False)
    if result.returncode == 0:
        run_cli("key", "install", "new.key", "bundle.json")
        result = run_cli(
            "realm", "create", "project", "--credential", "new.key", "--endpoint", alpha.nodes[0].url, check=False
        )
    return result.returncode == 0, summarize_result(result)


run_case(run_scenario, EXPECTED)
