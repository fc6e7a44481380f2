"""A worker lists a record as absent, another worker creates it, and the first one's claim and put overwrite that value.

Promise: cli.md, "Records": `claim` fails once "if a worker last saw the record absent, in a listing too".
The worker had seen the counter at 1 before its deletion. The listing keeps that entry, whose fingerprint matches the new record,
and `check_claim_listings` skips every record with an entry. The control reads the absence with `record get`.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")

    def run_record(worker_name, command, *arguments):
        return run_cli("record", command, "project", *arguments, "--worker", worker_name, check=False)

    run_cli("record", "put", "project", "counter", 1)
    run_record("second", "list")
    run_cli("record", "delete", "project", "counter", "--expect", "any")
    for worker_name in "first", "second":
        result = run_record(worker_name, *(["get", "counter"] if IS_CONTROL else ["list"]))
        if result.returncode not in (0, 4) or "counter" in result.stdout:
            raise RuntimeError(f"expected the counter to be absent, got {result}")
    run_record("first", "put", "counter", 1).check_returncode()
    commands = ["claim", "counter"], ["put", "counter", 1]
    count = 1 + all(run_record("second", *command).returncode == 0 for command in commands)
    value = int(run_record("checker", "get", "counter").stdout)
    return count == value, f"{count} confirmed increments, value {value}"


run_case(run_scenario, "the value equals the number of confirmed increments")
