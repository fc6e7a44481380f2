"""After `--skip-archive`, a read error of 3 s during a member's report loses a body that the member holds.

The recovery archives the commit of a missing `*.messages` object again, without its body. Reads of that copy then fail
with ELOOP for less than `--wait`. With --control they do not fail.
"""

import glob
import os
import re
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
    get_doctor_line,
    invite_person,
    read_body_status,
    recover_station,
    run_case,
    run_cli,
    run_json,
    run_recovery,
    start_process,
    wait_until,
)

MARKER = "MESSAGE-THAT-THE-MEMBER-HOLDS"
EXPECTED = "the station takes the body from its member"


def count_volumes(node):
    match = re.search(r"(\d+) volumes hold", get_doctor_line(node, "archive") or "")
    return int(match[1]) if match else 0


def run_scenario():
    tables = '[storage]\nmin_local_history = "1s"\n' + create_archive_table("archive", "1s")
    (node,) = create_organization("alpha", tables=tables)
    (member,) = create_organization("beta")
    realm_id = run_json("realm", "create", "project", "-c", "alpha")["realm"]
    invite_person("beta", "project", "alpha")
    node.run_command("station", "backup", "station.backup")
    event_id = run_json("post", "project", MARKER, "-c", "alpha")["event_id"]
    (messages_path,) = wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    # A recovery does not archive the commits within min_local_history of a realm's head.
    time.sleep(1)
    run_cli("post", "project", "LATER-POST", "-c", "alpha")
    (later_path,) = wait_until(lambda: find_files_with("archive", "LATER-POST"), 30, "the later post is archived")
    wait_until(lambda: list(later_path.parent.glob("*.manifest")), 30, "the volume is complete")
    wait_until(lambda: read_body_status(realm_id, event_id, "beta") == "available", 30, "the member has the body")
    member.stop_server()
    node.kill_server()
    shutil.rmtree(node.directory / "data")
    next(messages_path.parent.glob("*.messages")).unlink()
    old_paths = set(Path("archive").rglob("*.commits"))
    node.run_command("station", "restore", "station.backup")
    node.start_server()
    recover_station(node, "alpha", "--wait", 1, check=False)
    options = [*glob.glob("key-*.json"), "--skip-archive", "--wait", 12]
    start_process([BINARY, *build_recover_arguments(*options, "--config", node.directory)], "recover.log")

    paths = wait_until(lambda: set(Path("archive").rglob("*.commits")) - old_paths, 60, "the commit is archived again")
    path = max(paths)
    volume_count = int(path.parent.name) + 1
    wait_until(lambda: count_volumes(node) >= volume_count, 30, "the volume is listed")
    if not IS_CONTROL:
        path.rename("intact.commits")
        path.symlink_to(path.name)
    member.start_server()
    member.wait_until_ready()
    wait_until(lambda: (node.get_operator_json("/station/status")["recovery"] or {}).get("body_search_error"), 8)
    time.sleep(2)
    if not IS_CONTROL:
        os.replace("intact.commits", path)
    run_recovery(node, *options[:-1], 60)
    status = read_body_status(realm_id, event_id, "alpha")
    return status == "available", f"body_status is {status}"


run_case(run_scenario, EXPECTED)
