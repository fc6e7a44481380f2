"""The later of two concurrent approvals loses its connection after its grant, and no repetition revokes that duplicate.

Promise: cli.md, "Enrolment": of concurrent approvals at most one succeeds, and the others revoke their grants. One
address is approved again while the other person is live, and one after their offboarding. The control keeps the
connection.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, FaultProxy, create_organization, run_case, run_cli, run_json, wait_until

EXPECTED = "only the person of the completed approval stays listed, and only until their offboarding"
OPTIONS = ["--credential", "alpha-admin.json"]


def list_identities(email):
    return [view["identity"] for view in run_json("person", "list")["persons"] if view["name"] == email]


def approve_concurrently(node, email):
    """Return the environment of the interrupted approval, and the person of the completed one."""
    Path("people.csv").write_text(f"email\n{email}\n")
    homes = [str(WORK_DIRECTORY / f"{name}-{email}") for name in ("first", "second")]
    first, second = [dict(os.environ, REALMLOG_HOME=home, REALMLOG_ENDPOINTS=node.url) for home in homes]
    for environment in (first, second):
        run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *OPTIONS, env=environment)
        run_cli("enrolment", "redeem", Path("codes.csv").read_text().splitlines()[1].split(",")[2], env=environment)
    identities = []

    def select_fault(path, body):
        if not identities and path == "/v1/control/events":
            run_cli("enrolment", "approve", *OPTIONS, env=second)
            identities.extend(list_identities(email))
        return "drop_response" if identities and not IS_CONTROL else None

    proxy_options = ["--endpoint", FaultProxy(node, select_fault).url, "--retry-timeout", "5s"]
    run_cli("enrolment", "approve", *OPTIONS, *proxy_options, env=first, check=False)
    wait_until(lambda: IS_CONTROL or len(list_identities(email)) == 2, 30, "the duplicate grant", interval_seconds=0.1)
    return first, identities[0]


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    environment, identity = approve_concurrently(node, "zoe@example.org")
    run_cli("enrolment", "approve", *OPTIONS, env=environment)
    environment, leaver = approve_concurrently(node, "leaver@example.org")
    run_cli("person", "offboard", leaver, *OPTIONS, env=environment)
    run_cli("enrolment", "approve", *OPTIONS, env=environment)
    observed = list_identities("zoe@example.org"), list_identities("leaver@example.org")
    return observed == ([identity], []), observed


run_case(run_scenario, EXPECTED)
