"""A recovery never ends if the archive lacks a body, here an expired one, in history that a member has dropped.

The station asks the member for the body. The member must fetch the dropped block from the station, which signs nothing
until the member has answered. With --control the member has no disk budget, and drops nothing.
"""

import re
import shutil
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    invite_person,
    post_filler,
    recover_station,
    run_case,
    run_cli,
    run_recovery,
    wait_for_manifest,
    wait_until,
)

MARKER = "EXPIRED-MESSAGE-MARKER"
STATION_TABLE = '[storage]\nmin_local_history = "2s"\nmessage_retention = "15s"\n'
MEMBER_TABLE = "" if IS_CONTROL else '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "station recover ends, and the realm takes a post, since the archive holds every commit"


def run_scenario():
    (node,) = create_organization("alpha", tables=STATION_TABLE + create_archive_table("archive"))
    (member,) = create_organization("beta", tables=MEMBER_TABLE)
    run_cli("realm", "create", "project", "-c", "alpha")
    invite_person("beta", "project", "alpha")
    node.run_command("station", "backup", "alpha.backup")
    run_cli("post", "project", MARKER, "-c", "alpha")
    wait_until(lambda: find_files_with("archive", MARKER), 30, "the post is archived")
    post_filler("project", "alpha", 40 << 20)
    if not IS_CONTROL:
        wait_until(lambda: not find_files_with(member.directory / "data", MARKER), 40, "the member drops the post")
    wait_until(lambda: not find_files_with("archive", MARKER), 60, "the post expires in the archive")
    run_cli("post", "project", "LAST-MESSAGE-MARKER", "-c", "alpha")
    wait_for_manifest("LAST-MESSAGE-MARKER", 30)

    node.kill_server()
    shutil.rmtree(node.directory / "data")
    node.run_command("station", "restore", "alpha.backup")
    node.start_server()
    recovery = recover_station(node, "alpha", "--wait", 45, check=False)
    details = f"station recover exited with status {recovery.returncode}"
    if recovery.returncode:
        key_path = max(Path().glob("key-*.json"))
        skipping = run_recovery(node, key_path, "--skip-unreachable", "--wait", 10, check=False)
        reasons = re.findall(
            r"has not returned the bodies|has not returned this station's commits", Path("alpha0.log").read_text()
        )
        details += f" after 45 s ({reasons[-1:]}), and with --skip-unreachable with status {skipping.returncode}"
    post = run_cli("post", "project", "after the recovery", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return (
        recovery.returncode == post.returncode == 0,
        f"{details}; a post then exited with status {post.returncode} {post.stderr.strip()[-200:]}",
    )


run_case(run_scenario, EXPECTED)
