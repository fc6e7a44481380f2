"""A message that had expired before the backup must not block the realm's pages during an unfinished recovery.

Promise: AUTH-12 (an expired message reads `gone`), OPS-7. The station has erased a post, and then got a longer retention.
Beta, whose member was removed before the backup, is down and skipped. The control keeps beta running.
"""

from harness import (
    IS_CONTROL,
    Organization,
    create_realm,
    find_files_with,
    read_body_status,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

MARKER = "EXPIRED-BEFORE-THE-BACKUP"


def build_table(period):
    return f'[storage]\nmessage_retention = "{period}"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    alpha, beta = Organization("alpha", tables=build_table("5s")), Organization("beta")
    (node,) = alpha.nodes
    realm = create_realm("project", "alpha", "beta")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    run_cli("member", "remove", realm, beta.person_reference, "-c", "alpha")
    wait_until(lambda: not find_files_with(node.data_directory, MARKER), 60, "the erasure", 1)
    node.restart_server(build_table("90d"))
    assert read_body_status(realm, event_id, "alpha") == "gone"
    node.run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 5, "--skip-unreachable", "--reopen-all")
    retry_cli("post", realm, "after the recovery", "-c", "alpha")
    body_status = read_body_status(realm, event_id, "alpha")
    events = run_cli("events", realm, "-c", "alpha", "--retry-timeout", "5s", check=False)
    return "after the recovery" in events.stdout, f"the post is {body_status}; events: {summarize_result(events)}"


run_case(run_scenario, "`events` lists the post that follows the recovery")
