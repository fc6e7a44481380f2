"""A worker that has listed a circle can still read, claim and write the records that are created afterwards.

Only a claim without a read may fail, once, since the listing showed the record as absent. The control lists nothing.
"""

from harness import IS_CONTROL, create_organization, run_case, run_cli


def run_record_command(command, key, *arguments, worker="first", check=True):
    return run_cli("record", command, "project", key, *arguments, "--worker", worker, check=check)


def run_scenario():
    create_organization("alpha", worker_threads=None)
    run_cli("realm", "create", "project")
    if not IS_CONTROL:
        run_cli("record", "list", "project", "--worker", "first")
    keys = "incremented", "polled", "claimed"
    for key in keys:
        run_record_command("put", key, 0, worker="creator")

    for _ in range(3):
        run_record_command("put", "incremented", int(run_record_command("get", "incremented").stdout) + 1)

    run_record_command("get", "polled")
    run_record_command("put", "polled", 1, worker="second")
    run_record_command("get", "polled")
    run_record_command("claim", "polled")
    run_record_command("put", "polled", 2)

    claim = run_record_command("claim", "claimed", "--hold", "0s", check=False)
    assert claim.returncode == 0 or "version_conflict" in claim.stderr, claim
    run_record_command("claim", "claimed")
    run_record_command("put", "claimed", 1)

    values = [int(run_record_command("get", key, worker="checker").stdout) for key in keys]
    return values == [3, 2, 1], f"values: {values}"


run_case(run_scenario, "the values are 3, 2 and 1")
