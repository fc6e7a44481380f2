"""Once `--skip-archive` has passed one object, an archive that is unmounted for 1 s loses all later volumes.

Every object of the empty mount point counts as missing. The command also names only the first object that it gives up.
With --control the archive stays mounted, and the output is not checked.
"""

import glob
import os
import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_recover_arguments,
    create_archive_table,
    create_organization,
    find_files_with,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    start_process,
    wait_until,
)

EXPECTED = "the intact realm keeps its archived post, and station recover names both damaged objects"


def archive_post(realm):
    """Return the event id of a new post in `realm`, and the path of its `*.messages` object."""
    marker = f"MESSAGE-IN-{realm}"
    run_cli("realm", "create", realm, "-c", "alpha")
    event_id = run_json("post", realm, marker, "-c", "alpha")["event_id"]
    directory = wait_until(lambda: find_files_with("archive", marker), 30, f"{marker} is archived")[0].parent
    wait_until(lambda: list(directory.glob("*.manifest")), 30, f"{directory} has a manifest")
    return event_id, next(directory.glob("*.messages"))


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    node.run_command("station", "backup", "station.backup")
    (_, missing_path), (_, unreadable_path), (event_id, _) = map(archive_post, ["missing", "unreadable", "intact"])
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    missing_path.unlink()
    unreadable_path.unlink()
    # A read of a socket fails with ENXIO, so the import retries this object for --wait seconds.
    os.mknod(unreadable_path, 0o140600)
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recover_station(node, "alpha", "--wait", 1, check=False)
    options = [*glob.glob("key-*.json"), "--skip-archive", "--wait", 8, "--config", node.directory]
    recovery = start_process([BINARY, *build_recover_arguments(*options)], "recover.log")
    wait_until(lambda: "the recovery skips" in Path("alpha0.log").read_text(), 60, "the first object is skipped")
    if not IS_CONTROL:
        (directory,) = Path("archive").iterdir()
        directory.rename("unmounted")
        time.sleep(1)
        os.rename("unmounted", directory)
    exit_status, output = recovery.wait(90), Path("recover.log").read_text()
    status = read_body_status("intact", event_id, "alpha")
    has_both_names = IS_CONTROL or (missing_path.name in output and unreadable_path.name in output)
    return exit_status == 0 and status == "available" and has_both_names, f"{status=}; {exit_status=}; {output=}"


run_case(run_scenario, EXPECTED)
