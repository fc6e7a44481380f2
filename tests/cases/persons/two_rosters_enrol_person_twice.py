"""Two machines import one address before either approves it, and both approvals create a person.

Promise: AUTH-16. The control approves on the first machine only.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, create_organization, run_case, run_cli, run_json

EXPECTED = "one person has the address"


def run_scenario():
    (node,) = create_organization("alpha", worker_threads=None)
    Path("people.csv").write_text("email\nzoe@example.org\n")
    options = ["--credential", "alpha-admin.json"]
    homes = [str(WORK_DIRECTORY / name) for name in ("first", "second")]
    environments = [dict(os.environ, REALMLOG_HOME=home, REALMLOG_ENDPOINTS=node.url) for home in homes]
    for environment in environments:
        run_cli("enrolment", "import", "people.csv", "-o", "codes.csv", *options, env=environment)
        run_cli("enrolment", "redeem", Path("codes.csv").read_text().splitlines()[1].split(",")[2], env=environment)
    for environment in environments[: 1 if IS_CONTROL else 2]:
        run_cli("enrolment", "approve", *options, env=environment)
    names = [person["name"] for person in run_json("person", "list")["persons"]]
    return names.count("zoe@example.org") == 1, names


run_case(run_scenario, EXPECTED)
