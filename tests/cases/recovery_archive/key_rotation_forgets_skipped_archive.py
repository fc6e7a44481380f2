"""A key rotation after `recover --skip-archive --skip-unreachable` stops archiving, and no late report is taken.

The skip is recorded per key epoch, so the new epoch repeats the adoption and fails on the same damage. `doctor`
still reports the archive as ok. With --control no object is missing.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    get_doctor_line,
    invite_person,
    recover_station,
    run_case,
    run_cli,
    wait_for_manifest,
    wait_until,
)

EXPECTED = "after the rotation a new post is archived, and the shared realm opens when its member returns"


def run_scenario():
    tables = '[storage]\nmin_local_history = "2s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    (member_node,) = create_organization("beta")
    for name in ("own", "damaged", "shared"):
        run_cli("realm", "create", name, "-c", "alpha")
    invite_person("beta", "shared", "alpha")
    time.sleep(4)
    node.run_command("station", "backup", "station.backup")
    run_cli("post", "damaged", "DAMAGED-MARKER", "-c", "alpha")
    wait_for_manifest("DAMAGED-MARKER", 20)
    node.kill_server()
    member_node.stop_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "station.backup")
    if not IS_CONTROL:
        find_files_with("archive", "DAMAGED-MARKER")[0].unlink()
    node.start_server()
    recover_station(node, "alpha", "--wait", 3, "--skip-archive", "--skip-unreachable", "--reopen-all")
    time.sleep(4)

    node.run_command("station", "request-key", "--output", "request.json")
    run_cli("station", "certify", "request.json", "--root-key", "alpha-keys/root.key", "--output", "rotated.json")
    node.run_command("station", "install-key", "rotated.json")
    run_cli("post", "own", "NEW-MARKER", "-c", "alpha")
    is_archived = bool(wait_until(lambda: find_files_with("archive", "NEW-MARKER"), 12))
    member_node.start_server()
    status = run_cli("post", "shared", "after the report", "-c", "alpha", check=False).returncode
    return (
        is_archived and status == 0,
        f"is_archived={is_archived}; the post exited with status {status}; doctor: {get_doctor_line(node, 'archive')}",
    )


run_case(run_scenario, EXPECTED)
