"""A worker's claim fails, it lists the record as absent, and its next claim and put overwrite a new record.

A conflict permits the next claim without a read, but not that of a version which a listing may have shown as absent.
The control reads the absence with `record get`.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")

    def run_record(worker_name, command, *arguments):
        return run_cli("record", command, "project", *arguments, "--worker", worker_name, check=False).returncode

    assert run_record("first", "put", "counter", 1) == 0
    assert run_record("second", "list") == 0
    assert run_record("first", "put", "counter", 2) == 0
    assert run_record("second", "claim", "counter") == 5
    assert run_record("first", "delete", "counter") == 0
    assert run_record("second", *(["get", "counter"] if IS_CONTROL else ["list"])) in (0, 4)
    assert run_record("first", "put", "counter", 2) == 0
    statuses = [run_record("second", "claim", "counter") for _ in range(2)]
    return statuses == [5, 0], f"exit statuses {statuses}"


run_case(run_scenario, "the claim fails once")
