"""An empty node never rejoins if the leader needs over 30 s to verify its ledger.

The leader verifies the whole ledger between the last chunk of a snapshot and its installation, and sends nothing meanwhile.
The receiver removes the snapshot after 30 s without a chunk, so the transfer repeats for ever.
A ledger of about 4 GB on a volume of 125 MB/s, or of about 21 GB in the page cache, takes that long.
To stay small, the script uses 100 MB and has strace delay each pread64 of the leader so that the verification takes about
36 s. The control uses a delay for about 18 s.
`checkpoint_interval_seconds = 2` only shortens the wait for the first purge of the Raft log, which is 10 minutes by default.
"""

import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    attach_strace,
    create_organization,
    find_leader,
    log_progress,
    post_lines,
    run_case,
    run_cli,
    wait_until,
)

VERIFICATION_SECONDS = 18 if IS_CONTROL else 36
REJOIN_TIMEOUT_SECONDS = 130


def start_tracer(node, log_name, *options):
    return attach_strace(node, "-e", "trace=pread64", *options, log_name=log_name)


def count_scrub_reads(node):
    tracer = start_tracer(node, "scrub-reads.log")
    node.run_command("doctor", "--scrub", check=False)
    tracer.terminate()
    tracer.wait()
    return Path("scrub-reads.log").read_text().count("pread64(")


def run_scenario():
    nodes = create_organization("alpha", 3, "[storage]\ncheckpoint_interval_seconds = 2", worker_threads=None)
    run_cli("realm", "create", "notes", "-c", "alpha")
    post_lines("notes", "alpha", [f"message {index} " + "x" * 800 for index in range(100_000)])
    leader = find_leader(nodes, 20)
    wait_until(lambda: leader.get_replica_status()["log_bytes"] < 20 << 20, 30, "the Raft log is purged")
    time.sleep(3)
    delay_us = VERIFICATION_SECONDS * 1_000_000 // count_scrub_reads(leader)
    log_progress(f"each pread64 of {leader.name} is delayed by {delay_us} us")
    start_tracer(leader, "strace.log", "-o", "/dev/null", "-e", f"inject=pread64:delay_exit={delay_us}")

    follower = next(node for node in nodes if node is not leader)
    follower.stop_server()
    shutil.rmtree(follower.data_directory)
    follower.start_server()
    started_at = time.monotonic()
    has_rejoined = wait_until(follower.is_ready, REJOIN_TIMEOUT_SECONDS, interval_seconds=1)
    elapsed_seconds = time.monotonic() - started_at
    run_cli("post", "notes", "the station still commits", "-c", "alpha", "--endpoint", leader.url)
    transfer_count = leader.read_log().count("sending a snapshot")
    role = follower.get_replica_status()["health"]["role"]
    return (
        has_rejoined,
        f"after {elapsed_seconds:.0f} s and {transfer_count} snapshot transfers the node's role is {role}",
    )


run_case(run_scenario, "the empty node installs the first snapshot and votes again")
