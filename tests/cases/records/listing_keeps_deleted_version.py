"""A worker that reads by listing can never create a record again that it once listed and another worker has deleted.

A listing shows the key as absent but keeps the remembered version, so each `put` fails with "read it again". The
control reads with `record get`.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    run_cli("record", "put", "project", "task", "old")
    run_cli("record", "list", "project", "--worker", "producer")
    run_cli("record", "delete", "project", "task", "--worker", "consumer")
    read_arguments, statuses = ["get", "project", "task"] if IS_CONTROL else ["list", "project"], []
    while len(statuses) < 3 and 0 not in statuses:
        run_cli("record", *read_arguments, "--worker", "producer", check=False)
        result = run_cli("record", "put", "project", "task", "new", "--worker", "producer", check=False)
        statuses.append(result.returncode)
    return 0 in statuses, f"exit statuses {statuses}"


run_case(run_scenario, "a put succeeds after a read that shows the record's absence")
