"""The scenario in which a backup holds the unconfirmed copy of a returning realm."""

import os
import signal
from pathlib import Path

from harness import (
    IS_CONTROL,
    build_cli_command,
    create_realm,
    find_files_with,
    retry_cli,
    run_cli,
    start_process,
    transfer_realm,
    wait_until,
)

CONTEXTS = ["alpha", "beta"]
MARKER = "PRIVATE-MESSAGE"


def lose_post_after_return(alpha, beta):
    """Return the realm, and the cursor of a post that only the disks of `beta` hold. It stops `alpha`."""
    node = beta.nodes[0]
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
    wait_until(lambda: any("has taken over a realm" in it.read_log() for it in beta.nodes), 60, "the takeover")

    alpha.stop_servers()
    os.rename("archive", "unmounted-archive")
    lost_cursor = retry_cli("post", realm, "lost", "-c", "beta").stdout.split()[-1]
    beta.stop_servers(signal.SIGKILL)
    os.rename("unmounted-archive", "archive")
    return realm, lost_cursor


def check_lost_cursor(realm, lost_cursor):
    new_cursor = retry_cli("post", realm, "new", "-c", "alpha").stdout.split()[-1]
    errors = [run_cli("events", realm, "--after", lost_cursor, "-c", name, check=False).stderr for name in CONTEXTS]
    is_refused = all("invalid_cursor" in error for error in errors)
    return is_refused, f"the lost post is at {lost_cursor}, the new one at {new_cursor}; errors: {errors}"
