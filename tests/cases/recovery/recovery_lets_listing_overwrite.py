"""After a recovery with a lower generation offset, a put overwrites a record that was created after a listing.

Promise: cli.md, "Records": a write of a record that you have not seen fails if the record was written after your first
listing of a prefix of its key. The station is recovered until its random offset falls. The control's worker first lists
after that recovery.
"""

from harness import IS_CONTROL, Organization, run_case, run_cli, run_json, summarize_result

MAX_RECOVERY_COUNT = 10


def run_scenario():
    alpha = Organization("alpha")
    (node,) = alpha.nodes
    run_cli("realm", "create", "project", "-c", "alpha")
    previous_version = 0
    for index in range(MAX_RECOVERY_COUNT):
        node.run_command("station", "backup", f"{index}.backup")
        run_cli("post", "project", "lost", "-c", "alpha")
        alpha.restore_backup(f"{index}.backup")
        alpha.recover_station()
        version = run_json("record", "put", "project", "probe", "x", "--expect", "any", "-c", "alpha")["version"]
        if version < previous_version:
            break
        previous_version = version
        run_cli("record", "list", "project", "--prefix", "task-", "-c", "alpha", "--worker", index)
    else:
        raise RuntimeError(f"the offset did not fall in {MAX_RECOVERY_COUNT} recoveries")
    options = ["-c", "alpha", "--worker", index if IS_CONTROL else index - 1]
    run_cli("record", "list", "project", "--prefix", "task-", *options)
    run_cli("record", "put", "project", "task-1", "confirmed", "--expect", "absent", "-c", "alpha")
    result = run_cli("record", "put", "project", "task-1", "late", *options, check=False)
    value = run_cli("record", "get", "project", "task-1", "-c", "alpha").stdout
    return value == "confirmed", f"after {index + 1} recoveries: {summarize_result(result)}; value {value!r}"


run_case(run_scenario, "the put fails, and the confirmed value stays")
