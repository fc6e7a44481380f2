"""A realm that a recovery takes over again starts a generation, although the backup holds its unconfirmed copy.

A realm returns to beta, which has an archive. beta is backed up while its copy of the realm waits for that archive. It
then takes the realm over, commits a post that nobody else gets, and is restored. The control's backup precedes the copy.
"""

import os
from pathlib import Path

from harness import (
    IS_CONTROL,
    Organization,
    build_cli_command,
    create_archive_table,
    create_realm,
    find_files_with,
    retry_cli,
    run_case,
    run_cli,
    start_process,
    transfer_realm,
    wait_until,
)

CONTEXTS = ["alpha", "beta"]
MARKER = "PRIVATE-MESSAGE"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta", tables=create_archive_table("archive"))
    (node,) = beta.nodes
    realm = create_realm("project", "beta", "alpha")
    run_cli("member", "set-role", realm, alpha.person_reference, "admin", "-c", "beta")
    transfer_realm(realm, alpha.nodes[0], "beta")
    # Only the copy brings this body to beta, which has no member in the circle.
    retry_cli("circle", "create", "project/private", "-c", "alpha")
    run_cli("post", "project/private", MARKER, "-c", "alpha")
    retry_cli("station", "accept-transfer", realm, "--output", "acceptance.json", "--config", node.directory)
    if IS_CONTROL:
        node.run_command("station", "backup", "beta.backup")

    os.rename("archive", "unmounted-archive")
    transfer = start_process(build_cli_command("realm", "transfer", "acceptance.json", "-c", "beta"), "transfer.log")
    wait_until(lambda: find_files_with(node.directory / "data", MARKER), 30, "the copy")
    if not IS_CONTROL:
        node.run_command("station", "backup", "beta.backup")
    os.rename("unmounted-archive", "archive")
    assert transfer.wait(60) == 0, Path("transfer.log").read_text()
    wait_until(lambda: "has taken over a realm" in Path(f"{node.directory}.log").read_text(), 60, "the takeover")

    alpha.stop_servers()
    os.rename("archive", "unmounted-archive")
    lost_cursor = retry_cli("post", realm, "lost", "-c", "beta").stdout.split()[-1]
    beta.restore_backup("beta.backup")
    os.rename("unmounted-archive", "archive")
    alpha.start_servers()
    beta.recover_station()
    new_cursor = retry_cli("post", realm, "new", "-c", "alpha").stdout.split()[-1]
    errors = [run_cli("events", realm, "--after", lost_cursor, "-c", name, check=False).stderr for name in CONTEXTS]
    is_refused = all("invalid_cursor" in error for error in errors)
    return is_refused, f"the lost post is at {lost_cursor}, the new one at {new_cursor}; errors: {errors}"


run_case(run_scenario, "the cursor of the lost post fails with invalid_cursor in both organizations")
