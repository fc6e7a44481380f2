"""`recover --skip-archive --wait 30` gives up a store after two outages of seconds, and loses a member's bodies.

archive.md (the store is given up if it fails for `--wait` seconds); OPS-6. The member stops during the first outage,
so no search resets the outage's start time. `--control` leaves out the first outage.
"""

import os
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
    log_progress,
    read_body_status,
    restore_backup,
    run_case,
    run_cli,
    start_process,
    wait_until,
)
from harness.scenarios.manifest_damage import archive_post, create_tables

WAIT_SECONDS, OUTAGE_SECONDS = 30, 12


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    node.run_command("station", "backup", "alpha.backup")
    receipt, manifest_path = archive_post(realm, "EARLIER-POST")
    # A recovery does not archive the commits within min_local_history of a realm's head.
    time.sleep(2)
    archive_post(realm, "LATER-POST")
    member.stop_server()
    node.kill_server()
    manifest_path.with_suffix(".messages").unlink()
    old_paths = set(Path("archive").rglob("*.commits"))
    restore_backup(node, "alpha.backup")
    command = build_recover_arguments(certify_key(node, "alpha"), "--skip-archive", "--config", node.directory)
    run_cli(*command, "--wait", 3, check=False)
    wait_until(lambda: set(Path("archive").rglob("*.commits")) - old_paths, 60, "a new volume")

    if not IS_CONTROL:
        os.rename("archive", "unmounted")
        member.start_server()
        wait_until(lambda: "cannot be reached" in str(node.get_operator_json("/status")), 20, "the search fails")
        member.stop_server()
        time.sleep(1)
        os.rename("unmounted", "archive")
    time.sleep(WAIT_SECONDS)
    recovery = start_process([BINARY, *command, "--wait", WAIT_SECONDS], "recover.log")
    time.sleep(2)
    os.rename("archive", "unmounted")
    member.start_server()
    start_time = time.monotonic()
    wait_until(lambda: recovery.poll() is not None, OUTAGE_SECONDS)
    os.rename("unmounted", "archive")
    log_progress(f"the second outage lasted {time.monotonic() - start_time:.0f} s")
    exit_status = recovery.wait(90)
    wait_until(lambda: read_body_status(realm, receipt["event_id"], "alpha") == "available", 15)
    statuses = {name: read_body_status(realm, receipt["event_id"], name) for name in ("alpha", "beta")}
    object_count = len(find_files_with("archive", "EARLIER-POST"))
    return statuses["alpha"] == "available" and object_count > 0, (
        f"{statuses}; {object_count} archive objects hold the body; "
        f"recover: status {exit_status} ({Path('recover.log').read_text()[:600]})"
    )


run_case(run_scenario, "the station takes the body back from the member once the store answers again")
