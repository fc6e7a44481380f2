"""A recovery ignores an archived grant whose only volume a completed recovery wrote before it signed.

OPS-17; archive.md (grants come back from the archive). The newer backup has a grant that was not yet archived. Its
recovery archives the grant while it waits for beta, and needs no volume after it signs. The next recovery uses the
older backup. `--control` posts in between, which adds an unmarked volume.
"""

import time

from harness import (
    IS_CONTROL,
    add_person,
    build_recover_arguments,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    summarize_result,
    wait_until,
)

STORAGE_TABLE = '[storage]\nmin_local_history = "1s"\n'


def run_scenario():
    (node,) = create_organization("alpha", tables=STORAGE_TABLE + create_archive_table("archive", "1s"))
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    run_cli("post", realm, "BEFORE-THE-BACKUP", "-c", "alpha")
    wait_until(lambda: find_files_with("archive", "BEFORE-THE-BACKUP"), 30, "the archiving of the post")
    time.sleep(2)
    node.restart_server(STORAGE_TABLE + create_archive_table("archive", "10m"))
    time.sleep(3)
    node.run_command("station", "backup", "older.backup")
    add_person("carol", "alpha", [node])
    node.run_command("station", "backup", "newer.backup")
    member.stop_server()
    time.sleep(2)
    assert not find_files_with("archive", "carol"), "the grant is archived before the first recovery"

    node.write_configuration(STORAGE_TABLE + create_archive_table("archive", "1s"))
    restore_backup(node, "newer.backup")
    command = build_recover_arguments(certify_key(node, "alpha"))
    node.run_command(*command, "--wait", 4, check=False)
    wait_until(lambda: find_files_with("archive", "carol"), 30, "the archiving of the grant")
    member.start_server()
    node.run_command(*command)
    run_cli("realm", "list", "-c", "carol")
    if IS_CONTROL:
        run_cli("post", realm, "AFTER-THE-RECOVERY", "-c", "alpha")
        wait_until(lambda: find_files_with("archive", "AFTER-THE-RECOVERY"), 30, "the archiving of the post")
    time.sleep(5)

    restore_backup(node, "older.backup")
    recover_station(node, "alpha")
    result = run_cli("realm", "create", "new", "-c", "carol", check=False)
    return result.returncode == 0, f"carol's new realm: {summarize_result(result)}"


run_case(run_scenario, "carol's archived grant is live after the second recovery")
