"""`audit events --circle PATH` merges two circles that have one path, and exits with status 0.

Promise: CLI-4; cli.md, "Names": two circles with one name are "an error that lists the ids". Two admins each create
`customs` without seeing the other's. The control gives the second circle another name.
"""

import json

from harness import (
    IS_CONTROL,
    create_organization,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_json,
)

EXPECTED = "the command fails, or prints the events of one circle"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    create_organization("beta", worker_threads=None)
    realm_id = create_shared_realm("project", role="admin")
    run_cli("circle", "create", "project/customs", "-c", "alpha")
    path = "project/other" if IS_CONTROL else "project/customs"
    circle_id = run_json("circle", "create", path, "-c", "beta")["circle"]
    run_cli("post", f"project/{circle_id}", "cleared", "-c", "beta")
    run_cli("member", "add", f"project/{circle_id}", get_person_reference("alpha"), "-c", "beta")
    run_cli("audit", "export", "--realm", "project", "--bodies", "-o", "project.audit", "-c", "alpha")
    options = ["--realm", realm_id, "--circle", "project/customs"]
    result = run_cli("--json", "audit", "events", "project.audit", *options, check=False)
    circle_count = len({json.loads(line)["circle"] for line in result.stdout.splitlines()})
    return result.returncode != 0 or circle_count == 1, f"status {result.returncode}, events of {circle_count} circles"


run_case(run_scenario, EXPECTED)
