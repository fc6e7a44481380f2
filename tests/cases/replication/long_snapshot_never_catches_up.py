"""An empty node never rejoins a station under load if one snapshot transfer takes longer than `checkpoint_interval_seconds`.

The leader purges the entries after the snapshot by their age while it sends the snapshot, so the node needs the next one.
To stay short, the script uses `checkpoint_interval_seconds = 4` and a transfer of about 12 s: strace delays each pwrite64
of the empty node by 60 ms. The control uses `checkpoint_interval_seconds = 25`, which exceeds the transfer's duration.
`--defaults` uses default settings and a transfer of about 350 s, and takes 20 minutes.
"""

import shutil
import subprocess
import sys
import threading
import time

from harness import (
    BINARY,
    IS_CONTROL,
    create_organization,
    find_leader,
    post_lines,
    run_case,
    run_cli,
    start_process,
    wait_until,
)

USES_DEFAULTS = "--defaults" in sys.argv
CHECKPOINT_INTERVAL_SECONDS = 25 if IS_CONTROL else 4
LEDGER_MEGABYTES, DELAY_MS, REJOIN_TIMEOUT_SECONDS = (540, 330, 1150) if USES_DEFAULTS else (100, 60, 90)


def write_messages(node, stop_event):
    """Post 50 messages of 400 bytes per second until `stop_event` is set."""
    command = [BINARY, "post", "notes", "--lines", "--file", "-", "-c", "alpha", "--endpoint", node.url]
    writer = start_process(command, "writer.log", stdin=subprocess.PIPE, bufsize=0)
    while not stop_event.wait(0.02):
        writer.stdin.write(b"x" * 400 + b"\n")


def run_scenario():
    settings = "" if USES_DEFAULTS else f"[storage]\ncheckpoint_interval_seconds = {CHECKPOINT_INTERVAL_SECONDS}"
    nodes = create_organization("alpha", 3, settings, worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    for _ in range(LEDGER_MEGABYTES // 20):
        post_lines("notes", "alpha", ["x" * 100_000] * 200)
    leader = find_leader(nodes, 20)
    first_segment = leader.data_directory / "raft/log/000000000001.wal"
    wait_until(lambda: not first_segment.exists(), 60, "the Raft log is purged")
    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    shutil.rmtree(follower.data_directory)
    if USES_DEFAULTS:
        # A restart writes a checkpoint of the whole ledger.
        leader.stop_server()
        leader.start_server()
        leader = find_leader([node for node in nodes if node is not follower], 20)

    stop_event = threading.Event()
    threading.Thread(target=write_messages, args=(leader, stop_event), daemon=True).start()
    follower.start_server(
        prefix=[
            "strace",
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-e",
            "trace=pwrite64",
            "-e",
            f"inject=pwrite64:delay_exit={DELAY_MS}ms",
        ]
    )
    started_at = time.monotonic()
    has_rejoined = wait_until(follower.is_ready, REJOIN_TIMEOUT_SECONDS, interval_seconds=1)
    elapsed_seconds = time.monotonic() - started_at
    stop_event.set()
    transfer_count = leader.read_log().count("sending a snapshot")
    status = follower.get_replica_status()
    return has_rejoined, (
        f"after {elapsed_seconds:.0f} s and {transfer_count} snapshot transfers the node's role is "
        f"{status['health']['role']}; it has applied index {status['applied_index']} "
        f"of {leader.get_replica_status()['applied_index']}"
    )


run_case(run_scenario, "the empty node installs one snapshot, copies the log after it and votes again")
