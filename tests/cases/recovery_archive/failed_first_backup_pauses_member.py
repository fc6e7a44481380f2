"""A station whose only `station backup` has failed has no backup, so a full member must go on following it.

Promise: B-8. The station has no archive. The backup exceeds a file size limit, as on a full disk. The control takes none.
"""

from harness import (
    IS_CONTROL,
    build_cli_command,
    create_organization,
    create_realm,
    post_filler,
    read_body_status,
    run_case,
    run_json,
    run_process,
    wait_until,
)

MEMBER_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (station,) = create_organization("alpha")
    create_organization("beta", tables=MEMBER_TABLE)
    realm = create_realm("project", "alpha", "beta")
    if not IS_CONTROL:
        command = build_cli_command("station", "backup", "failed.backup", "--config", station.directory)
        assert run_process(["prlimit", "--fsize=1000", *command], check=False).returncode
    post_filler(realm, "alpha", 50 << 20)
    event_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, event_id, "beta") == "available", 90)
    status = read_body_status(realm, event_id, "beta")
    return status == "available", status


run_case(run_scenario, "the member serves the last post")
