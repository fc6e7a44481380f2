"""A trial restore on a server that `node remove` has retired must only read the archive, also during an outage.

Promise: REC-10. The station has moved to a new server. The old one keeps a valid `archive-owner.bin`, so its restore
counts as one in place. The control restores on a copy of `identity/`.
"""

import shutil

from harness import (
    IS_CONTROL,
    Organization,
    create_archive_table,
    create_realm,
    find_files_with,
    recover_station,
    retry_cli,
    run_case,
    run_json,
    wait_for_manifest,
    wait_until,
)

MARKER = "ARCHIVED-BODY"
STORAGE_TABLE = '[storage]\nmin_local_history = "1s"\n'


def run_scenario():
    alpha = Organization("alpha", 1, STORAGE_TABLE + create_archive_table("archive", "1s"))
    (retired_node,) = alpha.nodes
    realm = create_realm("project", "alpha")
    event_id = run_json("post", realm, MARKER, "-c", "alpha")["event_id"]
    wait_for_manifest(MARKER)
    retired_node.run_command("station", "backup", "alpha.backup")
    node = alpha.add_node()
    node.retry_command("node", "remove", 0)
    retired_node.stop_server()
    node.wait_until_ready()
    node.stop_server()

    shutil.rmtree(retired_node.data_directory)
    if IS_CONTROL:
        identity_directory = retired_node.directory / "identity"
        shutil.copytree(identity_directory.rename("former-identity"), identity_directory)
    retired_node.run_command("station", "restore", "alpha.backup")
    retired_node.start_server()
    retired_node.retry_command("node", "remove", 1)
    recover_station(retired_node, "alpha")
    retry_cli("message", "redact", realm, event_id, "-c", "alpha", "--endpoint", retired_node.url)
    is_erased = wait_until(lambda: not find_files_with("archive", MARKER), 25)
    retired_node.stop_server()

    return not is_erased, f"the body has left the live archive: {bool(is_erased)}"


run_case(run_scenario, "the live archive keeps the body")
