"""A leader that cannot read one ledger file keeps leading, so a follower that needs a snapshot never catches up.

It breaks CORE-7, CORE-12 and OPS-22: the third node is intact and could send the snapshot. One follower is merely stopped
until the Raft log is purged. Reads of the leader's message file then fail with EIO, as at a bad sector, which needs strace.
With --truncate that file loses its second half instead. The control flips a bit in it, after which the leader hands over.
`checkpoint_interval_seconds = 2` only shortens the absence, which is 5 to 10 minutes by default.
"""

import os
import sys
import time

from harness import (
    IS_CONTROL,
    attach_strace,
    create_organization,
    find_files_with,
    find_leader,
    post_lines,
    run_case,
    run_cli,
    wait_until,
)

CATCH_UP_TIMEOUT_SECONDS = 62
MARKER = "posted-during-the-absence"


def damage_file(leader, path):
    if IS_CONTROL:
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"y")
    elif "--truncate" in sys.argv:
        os.truncate(path, path.stat().st_size // 2)
    else:
        options = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO", f"-P{path}"]
        attach_strace(leader, "-o", "/dev/null", *options)


def run_scenario():
    nodes = create_organization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 2", worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    post_lines("notes", "alpha", ["x" * 10_000] * 100)
    leader = find_leader(nodes, 20)
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    run_cli("post", "notes", MARKER, "-c", "alpha")
    time.sleep(10)
    if find_files_with(leader.data_directory / "raft", MARKER):
        raise RuntimeError("the leader's Raft log is not purged after 10 s")
    damage_file(leader, next((leader.data_directory / "governed").glob("*.messages")))
    if find_leader(nodes, 20) is not leader:
        raise RuntimeError("the leader changed before the follower's start")
    follower.start_server()

    def read_newest_event():
        options = ["-c", "alpha", "--endpoint", follower.url, "--retry-timeout", "1s"]
        return run_cli("events", "notes", "--newest", "--limit", "1", *options, check=False)

    started_at = time.monotonic()
    has_caught_up = wait_until(lambda: MARKER in read_newest_event().stdout, CATCH_UP_TIMEOUT_SECONDS)
    return has_caught_up, (
        f"caught up = {has_caught_up} after {time.monotonic() - started_at:.0f} s and "
        f"{leader.read_log().count('sending a snapshot')} transfers; the damaged node: leader = {leader.is_leader()}, "
        f"ready = {leader.is_ready()}; the follower: ready = {follower.is_ready()}, {read_newest_event().stderr[:90]}"
    )


run_case(run_scenario, "the leader hands over or stops, and the follower gets the intact node's snapshot")
