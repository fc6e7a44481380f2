"""Two machines approve one address at the same time, and both create a person.

Promise: cli.md, "Enrolment": the name of a live person gets no approval, on any machine. A proxy delays the first
machine's grant until the second approval has ended. The control approves one after the other.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, FaultProxy, create_organization, run_case, run_cli, run_json

EXPECTED = "one person has the address"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nzoe@example.org\n")
    options = ["--credential", "alpha-admin.json"]
    homes = [str(WORK_DIRECTORY / name) for name in ("first", "second")]
    first, second = [dict(os.environ, REALMLOG_HOME=home, REALMLOG_ENDPOINTS=node.url) for home in homes]
    for environment in (first, second):
        run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *options, env=environment)
        run_cli("enrolment", "redeem", Path("codes.csv").read_text().splitlines()[1].split(",")[2], env=environment)

    def delay_grant(path, body):
        if path == "/v1/control/events" and not IS_CONTROL:
            run_cli("enrolment", "approve", *options, env=second, check=False)

    proxy = FaultProxy(node, delay_grant)
    run_cli("enrolment", "approve", *options, "--endpoint", proxy.url, env=first, check=False)
    run_cli("enrolment", "approve", *options, env=second)
    names = [person["name"] for person in run_json("person", "list")["persons"]]
    return names.count("zoe@example.org") == 1, names


run_case(run_scenario, EXPECTED)
