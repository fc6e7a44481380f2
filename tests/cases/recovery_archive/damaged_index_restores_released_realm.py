"""A recovery takes a supplement whose merged index is damaged for the return of a released realm, and keeps its bodies.

The steps are those of `gapless_supplement_restores_released_realm.py`. `--control` damages no index.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    get_person_reference,
    recover_station,
    restore_backup,
    retry_cli,
    run_case,
    run_cli,
    wait_until,
)

MARKER = "ARCHIVED-MESSAGE"


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (alpha,), (beta,) = create_organization("alpha", tables=tables), create_organization("beta")
    wait_until(lambda: list(Path("archive").rglob("*.manifest")), 30, "the first volume")
    alpha.run_command("station", "backup", "older.backup")

    def create_archived_realm(index):
        realm = create_realm(f"project{index}", "alpha")
        run_cli("post", realm, MARKER + realm, "-c", "alpha")
        run_cli("invite", get_person_reference("beta"), realm, "-c", "alpha")
        wait_until(lambda: find_files_with("archive", MARKER + realm), 60, "the archiving of a post")
        return realm

    def move_realm(realm):
        retry_cli("station", "accept-transfer", realm, "--output", f"{realm}.json", "--config", beta.directory)
        run_cli("realm", "transfer", f"{realm}.json", "-c", "alpha")
        retry_cli("post", realm, "at beta", "-c", "alpha")

    def count_governed_realms():
        return sum(copy["is_governed"] for copy in alpha.get_disk_usage()["realms"])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(move_realm, list(executor.map(create_archived_realm, range(16)))))
    wait_until(lambda: not find_files_with("archive", MARKER), 60, "the erasure of the archived posts")
    alpha.run_command("station", "backup", "newer.backup")

    earlier_paths = set(Path("archive").rglob("*.index"))
    restore_backup(alpha, "older.backup")
    recover_station(alpha, "alpha")
    wait_until(lambda: count_governed_realms() == 0, 60, "the releases after the first recovery")
    alpha.kill_server()
    for path in [] if IS_CONTROL else set(Path("archive").rglob("*.index")) - earlier_paths:
        path.write_bytes(bytes(path.stat().st_size))
    restore_backup(alpha, "newer.backup")
    recover_station(alpha, "alpha")
    wait_until(lambda: count_governed_realms() == 0, 20)
    realm_count = count_governed_realms()
    return realm_count == 0, (
        f"alpha has {realm_count} governed realms, and posts in {find_files_with(alpha.directory / 'data/governed', MARKER)}"
    )


run_case(run_scenario, "alpha keeps no governed copy of a realm that it has released")
