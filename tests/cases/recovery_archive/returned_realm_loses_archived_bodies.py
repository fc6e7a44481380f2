"""A realm leaves and returns while the archive is unavailable, and a restore then loses a body that had been archived.

The message is in a circle without members elsewhere, and is younger than the backup. The departure erases it in the archive.
On the return the realm opens without archiving it again, so the other station deletes its copy.
`--control` keeps the archive available.
"""

import os

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    is_commit_before_copy,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    start_transfer,
    summarize_result,
    transfer_realm,
    wait_until,
)

MARKER = "ARCHIVED-PRIVATE-MESSAGE"
TABLE = '[storage]\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE + create_archive_table("archive"))
    (other,) = create_organization("beta", tables=TABLE)
    realm = create_realm("project", "alpha", "beta")
    alpha_id = run_json("realm", "show", realm, "-c", "alpha")["head"]["station"]
    run_cli("circle", "create", "project/private", "-c", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", "project/private", MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    transfer_realm(realm, other, "alpha")
    retry_cli("post", realm, "at beta", "-c", "alpha")
    wait_until(lambda: not find_files_with("archive", MARKER), 30)

    if not IS_CONTROL:
        os.rename("archive", "unmounted-archive")
    retry_cli("station", "accept-transfer", realm, "--output", "return.json", "--config", node.directory)
    transfer = start_transfer("return.json", "alpha")
    # A copy waits for the archive, so this is the window in which the realm must not open at alpha.
    wait_until(lambda: transfer.poll() is not None, 15)
    returned_post = run_cli("post", realm, "at alpha again", "-c", "alpha", check=False)
    assert not is_commit_before_copy() or transfer.wait(60) == 0, "the uncopied return must commit"
    is_open = (
        returned_post.returncode == 0 and run_json("realm", "show", realm, "-c", "beta")["head"]["station"] == alpha_id
    )
    wait_until(lambda: not find_files_with(other.directory / "data", MARKER), 30 * is_open)
    transfer.kill()
    node.kill_server()
    if not IS_CONTROL:
        os.rename("unmounted-archive", "archive")
    restore_backup(node, "alpha.backup")
    recovery = recover_station(node, "alpha", "--wait", 30, check=False)
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "available", 20, interval_seconds=1)
    status = read_body_status(realm, post_id, "alpha")
    return status == "available", (
        f"a post after the return: status {returned_post.returncode}; recover: {summarize_result(recovery)}; "
        f"the message: {status}; files with its text: {list(map(str, find_files_with('.', MARKER)))}"
    )


run_case(run_scenario, "the message is readable after the recovery")
