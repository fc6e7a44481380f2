"""An empty listing without a worker name makes a named worker's put of a later, never read record fail.

Promise: cli.md, "Records": `--expect any` is the default for a record that was never read or claimed, and only the
worker's own listing changes that. The error advises `--worker`, which the command has. The control lists nothing.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "the put succeeds"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "other", "--realm", "project", "-o", "other.json")
    if not IS_CONTROL:
        run_cli("record", "list", "project")
    run_cli("record", "put", "project", "status", "first", "--credential", "other.json")
    result = run_cli("record", "put", "project", "status", "second", "--worker", "new", check=False)
    return result.returncode == 0, f"status {result.returncode}: {result.stderr.strip()}"


run_case(run_scenario, EXPECTED)
