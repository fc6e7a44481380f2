"""At a realm's station, a `before` cursor beyond the head gives the retryable `replica_behind`.

Promise: reads.md, "A cursor beyond the head fails" with `invalid_cursor`. The control passes it as `after`.
"""

import json

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "invalid_cursor"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("events", "project", "--before", "1.0")
    option = "--after" if IS_CONTROL else "--before"
    result = run_cli("--json", "events", "project", option, "50.0", "--retry-timeout", "15s", check=False)
    code = json.loads(result.stderr)["error"]["code"]
    return code == EXPECTED, code


run_case(run_scenario, EXPECTED)
