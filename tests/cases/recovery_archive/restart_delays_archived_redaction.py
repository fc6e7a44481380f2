"""A redaction reaches the archive without waiting for `interval`: after a restart, and in a closed realm.

No realm has a member in another organization, and the backup has the texts. `--control` does not restart or close.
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
    run_case,
    run_cli,
    run_json,
    wait_until,
)


def is_redaction_archived(post_id):
    """Only a redaction names its post. It is in a volume's commits, or for a closed realm in a manifest."""
    paths = find_files_with("archive", bytes.fromhex(post_id))
    return any(path.suffix in (".commits", ".manifest") and path.with_suffix(".manifest").exists() for path in paths)


def redact_and_wait_for_volume(realm, post_id, after_redaction=lambda: None):
    assert not is_redaction_archived(post_id)
    run_cli("message", "redact", realm, post_id, "-c", "alpha")
    after_redaction()
    wait_until(lambda: is_redaction_archived(post_id), 60)


def run_scenario():
    (node,) = create_organization("alpha", tables=create_archive_table("archive", "10m"))
    realms = {name: create_realm(name, "alpha") for name in ["first", "restarted", "closed"]}
    posts = {name: run_json("post", realm, "text", "-c", "alpha")["event_id"] for name, realm in realms.items()}
    if not IS_CONTROL:
        run_cli("realm", "close", realms["closed"], "-c", "alpha")
    node.run_command("station", "backup", "before.backup")

    # After this round, the next one is 10 s away, so the restart precedes it.
    redact_and_wait_for_volume(realms["first"], posts["first"])
    redact_and_wait_for_volume(
        realms["restarted"], posts["restarted"], (lambda: None) if IS_CONTROL else node.restart_server
    )
    redact_and_wait_for_volume(realms["closed"], posts["closed"])

    restore_backup(node, "before.backup")
    recover_station(node, "alpha")
    statuses = {name: read_body_status(realm, posts[name], "alpha") for name, realm in realms.items()}
    return set(statuses.values()) == {"redacted"}, f"the redacted posts: {statuses}"


run_case(run_scenario, "each post reads as `redacted` after the recovery")
