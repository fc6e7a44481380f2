"""A worker's `put` after its own `put --expect absent` overwrites another worker's confirmed update.

Promise: cli.md, Records: with a worker name, a put expects "that name's latest read, claim or write", and `any` is the
default only "for a record that was never read or claimed". In the control, the worker reads its record once.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "the outdated put exits with status 5"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    first, second = (["project", "plan", "--worker", name] for name in ("first", "second"))
    run_cli("record", "put", *first, "step 1", "--expect", "absent")
    if IS_CONTROL:
        run_cli("record", "get", *first)
    run_cli("record", "put", *second, run_cli("record", "get", *second).stdout + "; confirmed step")
    status = run_cli("record", "put", *first, "step 1; step 2", check=False).returncode
    return status == 5, f"status {status}, and the value is {run_cli('record', 'get', *second).stdout!r}"


run_case(run_scenario, EXPECTED)
