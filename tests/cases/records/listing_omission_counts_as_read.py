"""A listing that omits a key protects a record that is created later, and no other put.

Promise: cli.md, "Records". The control lists after the creation of the other person's records, and expects no conflict.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli

EXPECTED = "only the puts that may replace a later record of another job fail"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    for name in ("named", "unnamed"):
        run_cli("grant", "issue", name, "-o", f"{name}.json")
    named, unnamed = ["--credential", "named.json", "--worker", "first"], ["--credential", "unnamed.json"]

    def put_record(key, options=()):
        return run_cli("record", "put", "project", key, "value", *options, check=False).returncode

    def list_first_record(options):
        run_cli("record", "list", "project", "--prefix", "task-", "--limit", 1, *options)

    assert [put_record(key) for key in ("task-a", "task-unlisted")] == [0, 0]
    if not IS_CONTROL:
        list_first_record(named)
        list_first_record(unnamed)
    assert [put_record(key) for key in ("task-é", "note")] == [0, 0]
    list_first_record(named)
    keys = ["task-é", "task-é", "note", "task-unlisted", "task-unlisted", "task-new", "task-new"]
    statuses = [put_record(key, named) for key in keys]
    run_cli("record", "get", "project", "task-é", *named)
    statuses.append(put_record("task-é", named))
    statuses += [put_record(key, unnamed) for key in ("task-own", "task-own", "note", "task-é")]
    return statuses == ([0] * 12 if IS_CONTROL else [5, 5] + [0] * 7 + [2, 0, 2]), f"exit statuses: {statuses}"


run_case(run_scenario, EXPECTED)
