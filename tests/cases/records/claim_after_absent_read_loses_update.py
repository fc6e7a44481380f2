"""A worker that has read a record as absent claims it after another worker has created it, and overwrites that value.

Each worker adds 1 to a counter whose absence means 0. A successful `claim` replaces the remembered absence with its
own version, so `put` would succeed.
The control omits the claim, and `put` fails with `version_conflict`.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def increment_concurrently(key, read_arguments):
    """Return the number of confirmed increments and the final value."""
    for worker in ("first", "second"):
        result = run_cli("record", *read_arguments, "--worker", worker, check=False)
        if result.returncode not in (0, 4) or key in result.stdout:
            raise RuntimeError(f"expected record {key!r} to be absent, got {result}")
    run_cli("record", "put", "project", key, 1, "--worker", "first")
    commands = [["put", "project", key, 1]] if IS_CONTROL else [["claim", "project", key], ["put", "project", key, 1]]
    is_confirmed = all(
        run_cli("record", *command, "--worker", "second", check=False).returncode == 0 for command in commands
    )
    return 1 + is_confirmed, int(run_cli("record", "get", "project", key, "--worker", "checker").stdout)


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    results = {
        "get": increment_concurrently("a-counter", ["get", "project", "a-counter"]),
        "list": increment_concurrently("b-counter", ["list", "project", "--prefix", "b-"]),
    }
    return all(count == value for count, value in results.values()), f"(confirmed increments, value): {results}"


run_case(run_scenario, "the value equals the number of confirmed increments")
