"""A worker's write must fail if another writer has replaced the value that it read, also after its `task retry`.

Promise: cli.md: "If the record has been written since, the write fails with `version_conflict` until you read the
record again."
Trigger: a worker lists a dead task. A colleague corrects its value, and the task dies again. The worker's `task retry`
prints no value, but stores the new version as seen, so its next put replaces the correction. The control does not retry.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result


def create_dead_task(value):
    run_cli("record", "put", "project", "job", value, "--expect", "any", "-c", "colleague")
    task = run_json("task", "claim-next", "project", "--hold", "1m", "--max-attempts", 1, "-c", "colleague")
    run_cli("task", "release", "project", "job", task["claim"], "-c", "colleague")


def run_scenario():
    Organization("alpha").add_person("colleague")
    create_realm("project", "alpha", "colleague")
    worker_options = ["--worker", "operator", "-c", "alpha"]
    create_dead_task("account=1")
    run_cli("record", "get", "project", "job", *worker_options)
    create_dead_task("account=2")
    if not IS_CONTROL:
        run_cli("task", "retry", "project", "job", *worker_options)
    result = run_cli("record", "put", "project", "job", "account=1 urgent", *worker_options, check=False)
    value = run_cli("record", "get", "project", "job", "-c", "colleague").stdout.strip()
    return value == "account=2", f"the stale write has {summarize_result(result)}, and the value is {value!r}"


run_case(run_scenario, "the stale write is refused, and the value is 'account=2'")
