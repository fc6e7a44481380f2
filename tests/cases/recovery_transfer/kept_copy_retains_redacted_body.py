"""A redaction must erase its body at the new station of a lost transfer, which keeps the archived copy.

Promise: P6. Both stations are restored from earlier backups. The realm's station has skipped an unreachable
organization, so its recovery is unfinished. In the control that organization reports.
"""

import signal
import time

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    find_files_with,
    get_doctor_line,
    log_progress,
    post_message,
    read_body_status,
    retry_cli,
    run_case,
    run_json,
    summarize_result,
    transfer_realm,
    wait_for_head,
    wait_for_manifest,
    wait_until,
)

MARKER = "REDACTED-MARKER"
LOCAL_HISTORY_SECONDS = 10


def run_scenario():
    storage_table = f'[storage]\nmin_local_history = "{LOCAL_HISTORY_SECONDS}s"\n'
    alpha, gamma, delta = Organization("alpha"), Organization("gamma"), Organization("delta")
    beta = Organization("beta", tables=storage_table + create_archive_table("archive", "1s"))
    realm = create_realm("project", "alpha", "beta", "gamma")
    create_realm("unrelated", "alpha", "delta")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    beta.nodes[0].run_command("station", "backup", "beta.backup")
    # The post becomes old enough for the archive before the later commits do.
    time.sleep(LOCAL_HISTORY_SECONDS)
    post_message(realm, "recent")
    wait_for_head(realm, alpha.nodes[0], gamma.nodes[0])
    gamma.stop_servers()
    transfer_realm(realm, beta.nodes[0], "alpha")
    wait_for_manifest(MARKER)
    for organization in (alpha, beta):
        organization.stop_servers(signal.SIGKILL)
    gamma.start_servers()
    for organization in (alpha, beta):
        organization.restore_backup(f"{organization.name}.backup")
    beta.recover_station("--wait", 10, check=False)
    wait_for_head(realm, gamma.nodes[0], beta.nodes[0])
    if not IS_CONTROL:
        delta.stop_servers()
    options = [] if IS_CONTROL else ["--skip-unreachable", "--reopen-all"]
    log_progress(summarize_result(alpha.recover_station("--wait", 15, *options, check=False), 1500))
    retry_cli("post", realm, "after the recovery", "-c", "alpha", timeout_seconds=10)
    retry_cli("message", "redact", realm, event_id, "-c", "alpha")
    wait_for_head(realm, alpha.nodes[0], beta.nodes[0])
    log_progress(f"the post is {read_body_status(realm, event_id, 'beta')} at beta")
    is_erased = wait_until(lambda: not find_files_with("archive", MARKER), 60, interval_seconds=1)
    return is_erased, (
        f"the post is {read_body_status(realm, event_id, 'beta')} at beta; these files have its text: "
        f"{[str(path) for path in find_files_with('.', MARKER)]}; {get_doctor_line(beta.nodes[0], 'realms')}; "
        f"{beta.nodes[0].get_operator_json('/counters')['station_realms_released']} realms are released"
    )


run_case(run_scenario, "the redacted body leaves the archive within 60 s")
