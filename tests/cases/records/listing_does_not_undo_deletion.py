"""A worker's put must not create a deleted record again unless its last read has shown the deletion.

The control reads each record with `get` before the put, which must then succeed.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli

# What the worker lists before and after the deletion, and whether that shows the deletion.
SCENARIOS = {
    "listed-before": ([[]], [], False),
    "other-prefix": ([[]], [["--prefix", "x"]], False),
    "first-page": ([], [["--limit", "1"]], False),
    "two-prefixes": ([], [["--prefix", "two"], ["--prefix", "x"]], True),
}


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    for key in ["a", "b"]:
        run_cli("record", "put", "project", key, "kept")
    wrong_statuses = {}
    for key, (earlier_listings, later_listings, shows_deletion) in SCENARIOS.items():
        worker = ["--worker", key]
        run_cli("record", "put", "project", key, "old", "--expect", "absent")
        run_cli("record", "get", "project", key, *worker)
        for options in earlier_listings:
            run_cli("record", "list", "project", *options, *worker)
        run_cli("record", "delete", "project", key, "--expect", "any")
        for options in later_listings:
            run_cli("record", "list", "project", *options, *worker)
        if IS_CONTROL:
            run_cli("record", "get", "project", key, *worker, check=False)
        result = run_cli("record", "put", "project", key, "new", *worker, check=False)
        if not (result.returncode == 0 if shows_deletion or IS_CONTROL else "version_conflict" in result.stderr):
            wrong_statuses[key] = result.returncode
    return not wrong_statuses, f"unexpected exit statuses: {wrong_statuses}"


run_case(run_scenario, "only a put after a listing that omits the record succeeds")
