"""After `--skip-archive` has skipped another realm's object, a realm that had left and returned loses its private bodies.

The departure erases them in the archive, and the return writes a supplement, which the recovery cannot list.
`--control` damages no object.
"""

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    run_json,
    transfer_realm,
    wait_until,
)

MARKER = "ARCHIVED-PRIVATE-MESSAGE"
TABLE = '[storage]\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 1\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE + create_archive_table("archive", "1s"))
    (other,) = create_organization("beta", tables=TABLE)
    realm, damaged_realm = create_realm("project", "alpha", "beta"), create_realm("damaged", "alpha")
    run_cli("circle", "create", "project/private", "-c", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    post_id = run_json("post", "project/private", MARKER, "-c", "alpha")["event_id"]
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    transfer_realm(realm, other, "alpha")
    retry_cli("post", realm, "at beta", "-c", "alpha")
    wait_until(lambda: not find_files_with("archive", MARKER), 60, "the departure erases the post")
    run_cli("post", damaged_realm, "DAMAGED-MESSAGE", "-c", "alpha")
    directory = wait_until(lambda: find_files_with("archive", "DAMAGED-MESSAGE"), 30, "the next volume")[0].parent
    transfer_realm(realm, node, "alpha")
    retry_cli("post", realm, "AFTER-THE-RETURN", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "AFTER-THE-RETURN"), 30, "the return is archived")
    wait_until(lambda: not find_files_with(other.directory / "data/governed", MARKER), 60, "beta deletes its copy")
    node.kill_server()
    if not IS_CONTROL:
        next(directory.glob("*.messages")).unlink()

    restore_backup(node, "alpha.backup")
    recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    wait_until(lambda: read_body_status(realm, post_id, "alpha") == "available", 30, interval_seconds=1)
    status = read_body_status(realm, post_id, "alpha")
    return status == "available", f"the message is {status}"


run_case(run_scenario, "the message is readable after the recovery")
