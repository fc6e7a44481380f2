"""One failed fsync during the erasure of a redacted body makes a station of one node lose all its data.

docs/replication.md says that a failed fsync stops the node, and that an intact node keeps its id.
The script fails exactly one fdatasync of a `*.messages` file with EIO, through strace. No byte is damaged.
The control fails exactly one fdatasync of the Raft log instead.

Variants:
  --nodes=3       injects the error on three nodes, as a short outage of shared storage does
  --descriptors   injects no disk error, and leaves the process one free file descriptor for 12 s

`checkpoint_interval_seconds = 2` only shortens the wait for the first purge of the Raft log, which is 10 minutes by default.
"""

import contextlib
import json
import os
import resource
import sys
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    attach_strace,
    create_organization,
    find_files_with,
    post_lines,
    run_case,
    run_cli,
    run_recovery,
    wait_until,
)

NODE_COUNT = 3 if "--nodes=3" in sys.argv else 1
MESSAGE_COUNT = 200
SETTINGS = "[storage]\ncheckpoint_interval_seconds = 2\n" + (
    'message_retention = "90d"' if "--descriptors" in sys.argv else ""
)


def count_messages():
    """Return the number of readable messages, or the CLI's error."""
    result = run_cli("events", "notes", "--limit", "1000", "-c", "alpha", "--retry-timeout", "12s", check=False)
    return result.stdout.count("confirmed-message-") if result.returncode == 0 else result.stderr.strip()[:110]


def inject_error(nodes, system_call, thread_name, pattern, trigger_call):
    """Fail the first `system_call` of `thread_name` on a file of `pattern`. `None` selects all files."""
    tracers = []
    for node in nodes:
        paths = [f"-P{path}" for path in node.data_directory.glob(pattern)] if pattern else []
        options = ["-y", "-e", f"trace={system_call}", "-e", f"inject={system_call}:error=EIO:when=1", *paths]
        tracers.append(attach_strace(node, *options, thread_name=thread_name, log_name=f"strace-{node.name}.log"))
    trigger_call()
    for node in nodes:
        wait_until(lambda: "INJECTED" in Path(f"strace-{node.name}.log").read_text(), 30, f"one {system_call} fails")
    for tracer in tracers:
        tracer.terminate()


def exhaust_descriptors(node):
    """Leave one free descriptor during the maintenance pass that follows a checkpoint with a new message."""
    previous_time = (node.data_directory / "governed/manifest").stat().st_mtime
    run_cli("post", "notes", "one more", "-c", "alpha")
    wait_until(lambda: (node.data_directory / "governed/manifest").stat().st_mtime > previous_time, 20, "a checkpoint")
    wait_until(lambda: not find_files_with(node.data_directory / "raft", "one more"), 30, "the Raft log is purged")
    used = {int(name) for name in os.listdir(f"/proc/{node.process.pid}/fd")}
    limit = [number for number in range(max(used) + 3) if number not in used][1]
    previous_limits = resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (limit, previous_limits[1]))
    wait_until(lambda: "Too many open files" in node.read_log(), 12)
    time.sleep(0.5)
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, previous_limits)
    return "Too many open files" in node.read_log()


def force_recovery(node):
    node.run_command("station", "request-key", "--output", "request.json")
    run_cli(
        "station",
        "certify",
        "request.json",
        "--root-key",
        "alpha-keys/root.key",
        "--counter",
        "10",
        "--output",
        "key.json",
    )
    return run_recovery(node, "key.json", check=False).returncode


def restart_nodes(nodes):
    for node in nodes:
        node.stop_server()
    for node in nodes:
        node.start_server()


def run_scenario():
    nodes = create_organization("alpha", NODE_COUNT, SETTINGS, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    event_id = json.loads(run_cli("post", "notes", "to be redacted", "-c", "alpha", "--json").stdout)["event_id"]
    post_lines("notes", "alpha", [f"confirmed-message-{index}" for index in range(MESSAGE_COUNT)])
    for node in nodes:
        wait_until(
            lambda: not find_files_with(node.data_directory / "raft", "confirmed-message-"),
            30,
            "the Raft log is purged",
        )
    if count_messages() != MESSAGE_COUNT:
        raise RuntimeError("the messages are not readable before the fault")

    def redact_message():
        run_cli("message", "redact", "notes", event_id, "-c", "alpha", "--retry-timeout", "3s", check=not IS_CONTROL)

    if IS_CONTROL:
        inject_error(nodes, "fdatasync", "raft-wal", None, redact_message)
    elif "--descriptors" in sys.argv:
        if not any(exhaust_descriptors(nodes[0]) for _ in range(4)):
            raise RuntimeError("no maintenance pass met the descriptor limit")
    else:
        inject_error(nodes, "fdatasync", "ledger-maintain", "governed/*.messages", redact_message)
    time.sleep(3)
    restart_nodes(nodes)
    message_count = count_messages()
    if message_count == MESSAGE_COUNT:
        return True, f"{message_count} messages are readable"

    needs_recovery = [node.get_replica_status().get("needs_forced_recovery") for node in nodes]
    recovery_status = force_recovery(nodes[0])
    holder_count = sum(bool(find_files_with(node.data_directory, "confirmed-message-")) for node in nodes)
    return False, (
        f"after a restart needs_forced_recovery = {needs_recovery}; `station recover` exits {recovery_status}; "
        f"then {holder_count} nodes hold the messages in any file, and a read gives: {count_messages()}"
    )


run_case(
    run_scenario,
    f"the node stops or continues, and after a restart all {MESSAGE_COUNT} confirmed messages are readable",
)
