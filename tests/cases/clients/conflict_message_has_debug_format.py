"""A `version_conflict` message shows versions as `Exact(N)` and `Absent`, which `--expect` does not accept.

Promise: cli.md, "Records". The control is a conflict that the command detects itself.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli, run_json

EXPECTED = "the message has the version as a number"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    version = run_json("record", "put", "project", "task", "open")["version"]
    command, expected = (["claim", "project", "task"], 1) if IS_CONTROL else (["put", "project", "task", "x"], "absent")
    message = run_cli("record", *command, "--expect", expected, check=False).stderr
    return f"has version {version}, expected {expected}" in message, message


run_case(run_scenario, EXPECTED)
