"""A recovery over a damaged manifest makes a cursor of earlier lost history valid again, so it skips events.

READ-11. The salvaged commits come back without their generation. `--control` damages no manifest.
"""

import time

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    summarize_result,
    wait_until,
)
from harness.scenarios.manifest_damage import archive_post, create_tables, damage_manifest_and_copy, list_manifests


def run_scenario():
    (node,) = create_organization("alpha", tables=create_tables())
    realm = create_realm("project", "alpha")
    archive_post(realm, "BEFORE-THE-BACKUP")
    node.restart_server(create_tables().replace('min_local_history = "1s"', 'min_local_history = "15m"'))
    node.run_command("station", "backup", "alpha.backup")
    lost_cursor = [run_json("post", realm, f"lost {index}") for index in range(2)][-1]["cursor"]
    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha")
    for index in range(3):
        retry_cli("post", realm, f"NEW-POST-{index}")
    assert "invalid_cursor" in run_cli("events", realm, "--after", lost_cursor, check=False).stderr
    time.sleep(1.5)
    node.restart_server(create_tables())
    (path,) = wait_until(lambda: find_files_with("archive", "NEW-POST-2"), 60, "the new posts are archived")
    archive_post(create_realm("other", "alpha"), "IN-A-LATER-VOLUME")

    node.kill_server()
    assert path.with_suffix(".manifest") in list_manifests()
    if not IS_CONTROL:
        damage_manifest_and_copy(path.with_suffix(".manifest"))
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    retry_cli("post", realm, "after the second recovery")
    page = run_cli("events", realm, "--after", lost_cursor, check=False)
    return "invalid_cursor" in page.stderr, (
        f"events --after {lost_cursor}: {summarize_result(page)}; recover: {summarize_result(recovery)}"
    )


run_case(run_scenario, "the cursor of a lost post gets invalid_cursor after the second recovery too")
