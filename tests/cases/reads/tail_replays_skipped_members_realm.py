"""`tail --all` replays a realm that began after the backup, once the member that a recovery skipped has reported it.

The control starts that member before the recovery.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    recover_station,
    restore_backup,
    run_case,
    run_cli,
    start_process,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    create_realm("own", "alpha")
    station.run_command("station", "backup", "alpha.backup")
    realm = create_realm("project", "alpha", "beta")
    run_cli("post", realm, "old-post", "-c", "alpha")
    wait_until(lambda: "old-post" in run_cli("events", realm, "-c", "beta").stdout, 30, "the member has the post")
    member.stop_server()
    restore_backup(station, "alpha.backup")
    if IS_CONTROL:
        member.start_server()
    recover_station(station, "alpha", *([] if IS_CONTROL else ["--skip-unreachable", "--reopen-all"]))
    command = [BINARY, "tail", "--all", "-c", "alpha", "--retry-timeout", "90s"]
    start_process(command, "tail.log", stdout=open("tail.txt", "w"))

    def is_streamed(reference, text):
        run_cli("post", reference, text, "-c", "alpha", check=False)
        time.sleep(0.5)
        return text in Path("tail.txt").read_text()

    wait_until(lambda: is_streamed("own", "own-post"), 90, "the stream has started")
    if not IS_CONTROL:
        member.start_server()
    wait_until(lambda: is_streamed(realm, "new-post"), 90, "the stream follows the realm")
    has_old_post = "old-post" in Path("tail.txt").read_text()
    return not has_old_post, f"the stream has the earlier post: {has_old_post}"


run_case(run_scenario, "the stream has no event that was committed before it started")
