"""A recovery takes the start of a released realm in a later volume for its return, and keeps its bodies.

The realm is transferred and released before it is archived. A recovery from an older backup and an `identity/` that
lacks the new station then archives it from commit 0. The second recovery starts from a backup that has released it.
`--control` uses that backup both times.
"""

import os
import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    invite_person,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    transfer_realm,
    wait_until,
)

MARKER = "ARCHIVED-MESSAGE"


def run_scenario():
    storage_table = '[storage]\nmin_local_history = "1s"\n'
    (alpha,) = create_organization("alpha", tables=storage_table + create_archive_table("archive", "1s"))
    wait_until(lambda: list(Path("archive").rglob("*.manifest")), 30, "the first volume")
    alpha.restart_server(storage_table + create_archive_table("archive", "1h"))

    def count_governed_realms():
        return sum(copy["is_governed"] for copy in alpha.get_disk_usage()["realms"])

    realm = create_realm("project", "alpha")
    run_cli("post", realm, MARKER, "-c", "alpha")
    alpha.run_command("station", "backup", "older.backup")
    shutil.copytree(alpha.directory / "identity", "older-identity")
    (beta,) = create_organization("beta")
    invite_person("beta", "project", "alpha")
    transfer_realm(realm, beta, "alpha")
    retry_cli("post", realm, "at beta", "-c", "alpha")
    wait_until(lambda: count_governed_realms() == 0, 60, "the release")
    alpha.run_command("station", "backup", "newer.backup")

    beta.stop_server()
    alpha.kill_server()
    alpha.write_configuration(storage_table + create_archive_table("archive", "1s"))
    shutil.rmtree(alpha.directory / "identity")
    os.rename("older-identity", alpha.directory / "identity")
    restore_backup(alpha, "newer.backup" if IS_CONTROL else "older.backup")
    # A member list would name beta.
    alpha.run_command("station", "recover", certify_key(alpha, "alpha"), "--skip-unreachable", "--reopen-all")
    alpha.run_command("archive", "take-over")
    if not IS_CONTROL:
        wait_until(lambda: find_files_with("archive", MARKER), 60, "the archiving of the post")
    alpha.run_command("consortium", "update", "consortium.json")
    restore_backup(alpha, "newer.backup")
    beta.start_server()
    recover_station(alpha, "alpha")
    wait_until(lambda: count_governed_realms() == 0, 20)
    realm_count, paths = count_governed_realms(), find_files_with(alpha.directory / "data/governed", MARKER)
    return realm_count == 0, f"alpha has {realm_count} governed realms, and the post in {paths}"


run_case(run_scenario, "alpha keeps no governed copy of a realm that it has released")
