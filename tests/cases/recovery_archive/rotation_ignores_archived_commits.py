"""A key rotation at a rolled-back station must not make commits unrecoverable that its archive holds.

Promise: OPS-6, B-3. The station returns from a block snapshot, and takes no realm event. Its operator rotates the key
while the archive is unmounted, mounts it, and runs `station recover`. The control does not rotate.
"""

import os
import shutil

from harness import (
    IS_CONTROL,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    read_body_status,
    recover_station,
    run_case,
    run_json,
    summarize_result,
    wait_for_manifest,
)
from harness.scenarios.suspects_support import restore_block_snapshot

MARKER = "CONFIRMED-AND-ARCHIVED"


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    realm = create_realm("project", "alpha")
    run_json("post", realm, "BEFORE-THE-SNAPSHOT", "-c", "alpha")
    wait_for_manifest("BEFORE-THE-SNAPSHOT")
    node.stop_server()
    shutil.copytree(node.directory, "image")
    node.restart_server()
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_manifest(MARKER)
    node.stop_server()
    restore_block_snapshot("image", node.directory)
    os.rename("archive", "unmounted-archive")
    node.restart_server()
    if not IS_CONTROL:
        node.run_command("station", "install-key", certify_key(node, "alpha"))
    os.rename("unmounted-archive", "archive")
    recovery = recover_station(node, "alpha", check=False)
    body_status = read_body_status(realm, event_id, "alpha")
    return body_status == "available", (
        f"recover: {summarize_result(recovery)}; the post is {body_status}; "
        f"{len(find_files_with('archive', MARKER))} objects of the archive have its text"
    )


run_case(run_scenario, "the recovery returns the archived post")
