"""`tail --all` replays the old events of a realm that its node lacked while that realm's station was down.

The member's only node loses its mirror and its floors, so it does not know of the realm. `--control` starts
the station before the stream. During the outage the stream must wait: without the station's head it could only
replay that realm or skip its new events.
"""

import shutil
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    create_realm,
    retry_cli,
    run_case,
    run_cli,
    start_process,
    wait_until,
)


def run_scenario():
    (station,) = create_organization("alpha")
    (member,) = create_organization("beta")
    realm = create_realm("project", "alpha", "beta")
    create_realm("own", "beta")
    run_cli("post", realm, "old-post", "-c", "alpha")
    station.kill_server()
    member.kill_server()
    shutil.rmtree(member.directory / "data/mirror")
    (member.directory / "data/raft/served").unlink()
    if IS_CONTROL:
        station.start_server()
    member.start_server()
    # The node refuses every list for its first 30 s.
    retry_cli("realm", "list", "-c", "beta", timeout_seconds=90)
    if not IS_CONTROL:
        command = [BINARY, "tail", "--all", "--json", "-c", "beta", "--retry-timeout", "1s"]
        probe = start_process(command, "probe.log")
        wait_until(lambda: probe.poll() is not None, 60)
        if not probe.poll() or "replica_behind" not in Path("probe.log").read_text():
            return False, f"during the outage a stream has status {probe.poll()}: {Path('probe.log').read_text()}"
    command = [BINARY, "tail", "--all", "-c", "beta", "--retry-timeout", "90s"]
    start_process(command, "tail.log", stdout=open("tail.txt", "w"))

    def is_streamed(reference, text, context):
        run_cli("post", reference, text, "-c", context, check=False)
        time.sleep(0.5)
        return text in Path("tail.txt").read_text()

    if not IS_CONTROL:
        if wait_until(lambda: is_streamed("own", "own-post", "beta"), 5):
            return False, "the stream has started without the station's head"
        station.start_server()
    wait_until(lambda: is_streamed("own", "own-post", "beta"), 90, "the stream has started")
    wait_until(lambda: is_streamed(realm, "new-post", "alpha"), 60, "the stream follows the realm")
    has_old_post = "old-post" in Path("tail.txt").read_text()
    return not has_old_post, f"the stream has the earlier post: {has_old_post}"


run_case(run_scenario, "the stream waits for the station, and has no event that was committed before it started")
