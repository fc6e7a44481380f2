"""A repeated `enrolment approve` publishes a duplicate grant once the person who had the address is offboarded.

Promise: cli.md, "Enrolment": once an approval or offboarding on this machine has seen a person, the address needs
`enrolment remove` to be enrolled again. The later of two concurrent approvals loses its connection after its grant.
The control keeps the connection.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, FaultProxy, create_organization, run_case, run_cli, run_json

EXPECTED = "nobody is approved after the offboarding"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nzoe@example.org\n")
    options = ["--credential", "alpha-admin.json"]
    homes = [str(WORK_DIRECTORY / name) for name in ("first", "second")]
    first, second = [dict(os.environ, REALMLOG_HOME=home, REALMLOG_ENDPOINTS=node.url) for home in homes]
    for environment in (first, second):
        run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *options, env=environment)
        run_cli("enrolment", "redeem", Path("codes.csv").read_text().splitlines()[1].split(",")[2], env=environment)
    persons = []

    def select_fault(path, body):
        if persons:
            return None if IS_CONTROL else "drop_response"
        if path == "/v1/control/events":
            run_cli("enrolment", "approve", *options, env=second)
            persons.extend(view for view in run_json("person", "list")["persons"] if "@" in view["name"])
        return None

    proxy_options = ["--endpoint", FaultProxy(node, select_fault).url, "--retry-timeout", "2s"]
    run_cli("enrolment", "approve", *options, *proxy_options, env=first, check=False)
    assert not run_json("enrolment", "approve", *options, env=first)["approved"]
    run_cli("person", "offboard", persons[0]["identity"], *options, env=first)
    output = run_json("enrolment", "approve", *options, env=first)
    return not output["approved"], output


run_case(run_scenario, EXPECTED)
