"""A station that still holds the commits of a lost archive object must write that object again.

The operator runs `archive verify` and restarts the node. The control deletes no object.
"""

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    run_case,
    run_cli,
    wait_for_manifest,
    wait_until,
)

MARKERS = ["FIRST-ARCHIVED-POST", "SECOND-ARCHIVED-POST"]


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    realm = create_realm("project", "alpha")
    # The second volume shows that the first one is listed, so that no round repeats it.
    for marker in MARKERS:
        run_cli("post", realm, marker, "-c", "alpha")
        wait_for_manifest(marker, 90)
    for path in [] if IS_CONTROL else find_files_with("archive", MARKERS[0]):
        path.unlink(missing_ok=True)
    node.run_command("archive", "verify", check=False)
    node.restart_server()
    is_archived = wait_until(lambda: find_files_with("archive", MARKERS[0]), 10)
    return is_archived, f"objects with the first post: {len(is_archived)}"


run_case(run_scenario, "the archive has the first post")
