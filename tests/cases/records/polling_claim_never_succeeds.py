"""A command without a worker name that claims a record before it exists can never claim it afterwards.

`until realmlog record claim project task; do sleep 1; done` then never ends, and the same actor's plain `put` fails too.
Before 3a4dc2b4 both worked. The control makes the first claim after the record's creation.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("grant", "issue", "worker", "--realm", "project", "-o", "worker.json")

    def claim_record():
        return run_cli("record", "claim", "project", "task", "--credential", "worker.json", check=False)

    if not IS_CONTROL and claim_record().returncode != 4:
        raise RuntimeError("expected record 'task' to be absent")
    run_cli("record", "put", "project", "task", "todo")
    results = [claim_record() for _ in range(4)]
    statuses = [result.returncode for result in results]
    return 0 in statuses, f"exit statuses {statuses}; last: {results[-1].stderr.strip()}"


run_case(run_scenario, "one of four claims of the new, unheld record succeeds")
