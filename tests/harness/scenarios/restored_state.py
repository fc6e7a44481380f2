"""A person changes labels, a display name and an acceptance after the backup that their station then restores."""

import shutil
from pathlib import Path

from harness import (
    add_person,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    invite_person,
    recover_station,
    restore_backup,
    retry_cli,
    run_cli,
    wait_until,
)


def recover_after_changes(*, has_archive, is_backup_late):
    """Return the realm that beta accepted after the backup, and the person whom it then labelled bob."""
    partner_nodes = create_organization("alpha")
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive") if has_archive else ""
    (node,) = create_organization("beta", tables=tables)
    add_person("successor", "alpha", partner_nodes)
    former, successor = get_person_reference("alpha"), get_person_reference("successor")
    create_realm("project", "beta")
    run_cli("post", "project", "confidential", "-c", "beta")
    run_cli("person", "label", former, "bob", "-c", "beta")
    run_cli("person", "share-name", "project", "Withdrawn Name", "-c", "beta")
    node.run_command("station", "backup", "beta.backup")

    shared_realm = create_realm("shared", "alpha")
    invite_person("beta", "shared", "alpha")
    run_cli("person", "share-name", "project", "Current Name", "-c", "beta")
    run_cli("person", "label", former, "former-bob", "-c", "beta")
    run_cli("person", "label", successor, "bob", "-c", "beta")
    run_cli("post", "project", "after the changes", "-c", "beta")
    if has_archive:
        wait_until(lambda: find_files_with("archive", "after the changes"), 30, "an archive round")
    if is_backup_late:
        node.run_command("station", "backup", "late.backup")
        shutil.move(Path("late.backup"), "beta.backup")
    restore_backup(node, "beta.backup")
    recover_station(node, "beta")
    retry_cli("realm", "show", shared_realm, "-c", "beta")
    return shared_realm, successor
