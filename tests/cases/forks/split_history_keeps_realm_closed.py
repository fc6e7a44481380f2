"""A recovery leaves a realm closed although two members together hold every commit.

beta was down for the last commits and holds the start. gamma has dropped the start and holds the rest.
gamma reports first, and beta starts 10 s later, while `station recover` still waits for it. `--control` reverses that order.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_organization,
    create_realm,
    find_files_with,
    hide_backups,
    post_filler,
    read_body_status,
    restore_backup,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

GAMMA_TABLE = '[storage]\ndisk_budget = "48 MiB"\nmin_local_history = "2s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    hide_backups()
    (station,), (beta,) = create_organization("alpha"), create_organization("beta")
    (gamma,) = create_organization("gamma", tables=GAMMA_TABLE)
    realm = create_realm("project", "alpha", "beta", "gamma")
    station.run_command("station", "backup", "alpha.backup")
    run_cli("post", realm, "AFTER-THE-BACKUP", "-c", "alpha")
    wait_until(lambda: find_files_with(gamma.directory / "data", "AFTER-THE-BACKUP"), 20, "gamma stores the first post")
    post_filler(realm, "alpha", 34 << 20)
    wait_until(lambda: not find_files_with(gamma.directory / "data", "AFTER-THE-BACKUP"), 30)
    middle_id = run_json("post", realm, "middle", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, middle_id, "beta") == "available", 30, "beta serves the middle post")
    beta.stop_server()
    last_id = run_json("post", realm, "last", "-c", "alpha")["event_id"]
    wait_until(lambda: read_body_status(realm, last_id, "gamma") == "available", 30, "gamma serves the last post")

    late_node = gamma if IS_CONTROL else beta
    if IS_CONTROL:
        gamma.stop_server()
    restore_backup(station, "alpha.backup")
    if IS_CONTROL:
        beta.start_server()
    key_path = certify_key(station, "alpha")
    command = start_process(
        [BINARY, *build_recover_arguments(key_path, "--wait", 60, "--config", station.directory)], "recover.log"
    )
    time.sleep(10)
    late_node.start_server()
    command.wait(120)
    post = run_cli("post", realm, "after the recovery", "-c", "alpha", "--retry-timeout", "30s", check=False)
    status = read_body_status(realm, last_id, "alpha")
    return post.returncode == 0 and status == "available", (
        f"recover exited with status {command.returncode} ({Path('recover.log').read_text().strip()[-300:]}); "
        f"a post: status {post.returncode}; the last post: {status}"
    )


run_case(run_scenario, "the recovery returns all commits in either order, and the realm takes a post")
