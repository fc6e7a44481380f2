"""A leader that hangs during an erasure must not keep the two healthy nodes from archiving and accepting content.

With --control the leader is paused while it does not hold the lock.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    create_archive_table,
    create_organization,
    find_files_with,
    find_leader,
    get_doctor_line,
    run_case,
    run_cli,
    run_json,
    wait_until,
)

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "2s"\n'
EXPECTED = "with one of three nodes paused, the station accepts 50 MiB"


def is_replacing_object(node):
    """Return whether `node` has opened the staged file `OBJECT#NUMBER` of an object that exists."""
    for descriptor in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            object_path, separator, _ = os.readlink(descriptor).partition("#")
            if separator and os.path.exists(object_path):
                return True
    return False


def pause_during_erasure(leader, event_ids):
    """Return whether the leader was paused during an erasure."""
    for event_id in event_ids:
        run_cli("message", "redact", "project", event_id, "-c", "alpha")
        if wait_until(lambda: is_replacing_object(leader), 6, interval_seconds=0.0005):
            leader.process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            if is_replacing_object(leader):
                return True
            leader.process.send_signal(signal.SIGCONT)
    return False


def run_scenario():
    nodes = create_organization("alpha", 3, STORAGE_TABLE + create_archive_table("archive", "1s"))
    run_cli("realm", "create", "project", "-c", "alpha")
    event_ids = [
        run_json("post", "project", f"MESSAGE-{index}-" + "x" * 90_000, "-c", "alpha")["event_id"]
        for index in range(10)
    ]
    wait_until(lambda: find_files_with("archive", "MESSAGE-9-"), 30, "the posts are archived")
    time.sleep(1)
    leader = find_leader(nodes)
    if IS_CONTROL:
        leader.process.send_signal(signal.SIGSTOP)
    elif not pause_during_erasure(leader, event_ids[1:]):
        raise RuntimeError("the leader was never paused during an erasure")
    others = [node for node in nodes if node is not leader]
    options = ["-c", "alpha", "--endpoint", ",".join(node.url for node in others), "--retry-timeout", "30s"]
    run_cli("message", "redact", "project", event_ids[0], *options)
    lines, accepted_mib, error = ("f" * 16384 + "\n") * 64, 0, ""
    while accepted_mib < 50 and not error:
        result = run_cli("post", "project", "--lines", "--file", "-", *options, input=lines, check=False)
        accepted_mib, error = (
            accepted_mib + (result.returncode == 0),
            result.stderr.strip()[-60:] if result.returncode else "",
        )
    return accepted_mib == 50, (
        f"the station accepted {accepted_mib} MiB ({error or 'no error'}); "
        f"the new leader's doctor: {get_doctor_line(find_leader(others), 'archive')}"
    )


run_case(run_scenario, EXPECTED)
