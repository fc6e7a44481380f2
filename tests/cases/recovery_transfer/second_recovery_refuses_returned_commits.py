"""The documented remedy for a realm whose commits were dropped does not work, and the realm stays closed.

docs/dropping.md: "If a node that holds the commits returns after the recovery has ended, recover again with a new key."
Two nodes of beta have dropped the commits, and the third, which keeps the realm, is down during the first recovery.
`--control` has that node running during the first recovery.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    hide_backups,
    post_filler,
    read_body_status,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)

SMALL_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    hide_backups()
    (station,) = create_organization("alpha")
    *small_nodes, holder = create_organization("beta", 3, SMALL_TABLE)
    realm = create_realm("project", "alpha", "beta")
    holder.restart_server(f'[federation.mirror_policy]\nkept_realms = ["{realm}"]\n')
    station.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", realm, "AFTER-THE-BACKUP", "-c", "alpha")["event_id"]
    post_filler(realm, "alpha", 34 << 20)
    last_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    for node in (*small_nodes, holder):
        wait_until(
            lambda: read_body_status(realm, last_id, "beta", node) == "available", 30, "beta serves the last post"
        )
    wait_until(
        lambda: not any(find_files_with(node.directory / "data", "AFTER-THE-BACKUP") for node in small_nodes), 30
    )
    if not IS_CONTROL:
        holder.stop_server()
    restore_backup(station, "alpha.backup")
    recover_station(station, "alpha", "--wait", 30, check=False)

    if not IS_CONTROL:
        holder.start_server()
        holder.wait_until_ready()
    wait_until(
        lambda: read_body_status(realm, post_id, "beta", holder) == "available",
        30,
        "the returned node serves the first post",
    )
    time.sleep(5)
    recovery = recover_station(station, "alpha", "--wait", 30, check=False)
    post = run_cli("post", realm, "after the recovery", "-c", "alpha", "--retry-timeout", "20s", check=False)
    status = read_body_status(realm, post_id, "alpha")
    return (
        post.returncode == 0 and status == "available",
        f"the second recovery: {summarize_result(recovery)}; a post: status {post.returncode}; the first post at the station: {status}",
    )


run_case(run_scenario, "the second recovery returns the commits, and the realm takes a post")
