"""In a realm whose station runs 747dab0, an upgraded member can never invite, create a circle or erase a record.

Promise: OPS-1 (nodes of 747dab0 work with later ones); AUTH-11. Needs REALMLOG_PREVIOUS_BINARY.
Trigger: the station's release lacks the call for its heads, and `station-head` has no fallback. The commands exit with
status 6, "try again". In the control the station runs the current release.
"""

import os

from harness import IS_CONTROL, Organization, create_realm, retry_cli, run_case, run_cli, summarize_result

PREVIOUS_BINARY = os.environ["REALMLOG_PREVIOUS_BINARY"]


EXPECTED = "each command exits with status 0"


def run_scenario():
    alpha, beta = Organization("alpha", binary=None if IS_CONTROL else PREVIOUS_BINARY), Organization("beta")
    realm = create_realm("project", "alpha")
    retry_cli("invite", beta.person_reference, realm, "--role", "owner", "-c", "alpha", binary=alpha.nodes[0].binary)
    for value in ("secret", "replaced"):
        retry_cli("record", "put", realm, "password", value, "-c", "beta")
    commands = {
        "invite": ["invite", beta.add_person("colleague"), realm],
        "circle create": ["circle", "create", f"{realm}/tasks"],
        "record erase": ["record", "erase", realm, "password"],
    }
    results = {
        name: run_cli(*command, "-c", "beta", "--retry-timeout", "8s", check=False)
        for name, command in commands.items()
    }
    summaries = {name: summarize_result(result)[:60] for name, result in results.items()}
    return not any(result.returncode for result in results.values()), summaries


run_case(run_scenario, EXPECTED)
