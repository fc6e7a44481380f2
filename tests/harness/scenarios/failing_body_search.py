"""A recovery of 10 realms whose archive fails after its import, during a member's report."""

import glob
import shutil
import threading
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    build_recover_arguments,
    create_archive_table,
    create_organization,
    find_files_with,
    invite_person,
    recover_station,
    run_cli,
    wait_until,
)

REALM_NAMES = [f"project{index}" for index in range(10)]
EXPECTED = "`station recover --skip-archive --wait 8` ends the recovery within two calls"


def archive_posts(prefix):
    for name in REALM_NAMES:
        run_cli("post", name, prefix + name, "-c", "alpha")
    (path,) = wait_until(lambda: find_files_with("archive", prefix + REALM_NAMES[-1]), 30, "the posts are archived")
    wait_until(lambda: list(path.parent.glob("*.manifest")), 30, "the volume is complete")


def recover_with_failing_archive(removes_store):
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    (member,) = create_organization("beta")
    for name in REALM_NAMES:
        run_cli("realm", "create", name, "-c", "alpha")
        invite_person("beta", name, "alpha")
    node.run_command("station", "backup", "station.backup")
    archive_posts("EARLIER-POST-")
    # A recovery does not archive the commits within min_local_history of a realm's head.
    time.sleep(2)
    archive_posts("LATER-POST-")
    member.stop_server()
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    for path in find_files_with("archive", "EARLIER-POST-"):
        path.unlink()
    old_paths = set(Path("archive").rglob("*.commits"))
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recover_station(node, "alpha", "--skip-archive", "--wait", 3, check=False)
    paths = wait_until(lambda: set(Path("archive").rglob("*.commits")) - old_paths, 60, "a new volume")
    if removes_store and not IS_CONTROL:
        # The node is writing there, so only a rename removes all objects at once.
        next(Path("archive").iterdir()).rename("lost-store")
    elif not IS_CONTROL:
        for path in paths:
            path.unlink()
            path.symlink_to(path.name)
    command = build_recover_arguments(*glob.glob("key-*.json"), "--skip-archive", "--wait", 8)
    # The member reports after the command has stored its timeout.
    threading.Timer(2, member.start_server).start()
    for _ in range(2):
        result = node.run_command(*command, check=False)
        if result.returncode == 0:
            break
    return result.returncode == 0, f"{len(paths)} objects; status {result.returncode}: {result.stderr[-250:]}"
