"""After one listing, parallel puts without a worker name fail although only their own credential wrote the record.

Promise: cli.md, "Records": such a command fails after a listing unless the record is absent or you wrote it last.
The control does not list.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "all 40 puts succeed"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    if not IS_CONTROL:
        run_cli("record", "list", "project")
    run_cli("record", "put", "project", "status", "first")

    def put_record(index):
        return run_cli("record", "put", "project", "status", index, check=False)

    with ThreadPoolExecutor(4) as executor:
        errors = [result.stderr for result in executor.map(put_record, range(40)) if result.returncode]
    return not errors, f"{len(errors)} failures: {errors[:1]}"


run_case(run_scenario, EXPECTED)
