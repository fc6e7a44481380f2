"""After 1,024 listings of one circle under other names, a worker that never listed cannot put an existing record.

Promise: cli.md, "Records": for a named worker, only the listings under its name count. Each listing has a new worker
name, as with the manual's `REALMLOG_WORKER=counter-$$`. The control lists 10 times.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "the put succeeds"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")

    def list_records(index):
        run_cli("record", "list", "project", "--worker", f"poll-{index}")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(list_records, range(10 if IS_CONTROL else 1030)))
    run_cli("record", "put", "project", "status", "first", "--worker", "new", "--expect", "any")
    result = run_cli("record", "put", "project", "status", "second", "--worker", "new", check=False)
    return result.returncode == 0, f"status {result.returncode} {result.stderr}"


run_case(run_scenario, EXPECTED)
