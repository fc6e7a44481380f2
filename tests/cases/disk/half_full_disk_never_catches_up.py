"""A node whose ledger takes over half of its file system never catches up after it has missed purged entries.

The snapshot does not fit beside the old ledger. The node discards the old ledger only if `disk_budget` is set.
One follower has its directory on a loop device of 750 MiB with a ledger of 380 MB, so the script needs root.
The control uses a loop device of 1,300 MiB.
`checkpoint_interval_seconds = 5` only shortens the absence after which a node needs a snapshot, which is 5 to 10 minutes by default.
"""

import shutil
import time

from harness import (
    IS_CONTROL,
    LoopVolume,
    Node,
    create_organization,
    find_files_with,
    post_lines,
    run_case,
    run_cli,
    wait_until,
)

VOLUME_MIB = 1300 if IS_CONTROL else 750
CATCH_UP_TIMEOUT_SECONDS = 65


def read_message(node):
    return run_cli(
        "events",
        "notes",
        "--newest",
        "--limit",
        "1",
        "-c",
        "alpha",
        "--endpoint",
        node.url,
        "--retry-timeout",
        "1s",
        check=False,
    )


def run_scenario():
    volume = LoopVolume("alpha2-volume", VOLUME_MIB, commit_seconds=5)
    nodes = create_organization(
        "alpha",
        3,
        "[storage]\ncheckpoint_interval_seconds = 5",
        create_node=lambda name: Node(volume.directory / name if name == "alpha2" else name),
        worker_threads=None,
    )
    leader, follower = nodes[0], nodes[2]
    run_cli("realm", "create", "notes", "-c", "alpha")
    for _ in range(19):
        post_lines("notes", "alpha", ["x" * 100_000] * 200)
        wait_until(lambda: shutil.disk_usage(volume.directory).free > 310 << 20, 30, "the follower purges its Raft log")
    wait_until(
        lambda: read_message(follower).returncode == 0 and follower.get_replica_status()["log_bytes"] < 12 << 20,
        40,
        "the follower is current",
    )
    usage = shutil.disk_usage(volume.directory)
    if follower.run_command("doctor", check=False).returncode:
        raise RuntimeError("doctor fails before the fault")

    follower.stop_server()
    run_cli("post", "notes", "posted-during-the-absence", "-c", "alpha")
    wait_until(
        lambda: not find_files_with(leader.data_directory / "raft", "posted-during-the-absence"),
        40,
        "the Raft log is purged",
    )
    follower.start_server()
    started_at = time.monotonic()
    has_caught_up = wait_until(
        lambda: "posted-during-the-absence" in read_message(follower).stdout, CATCH_UP_TIMEOUT_SECONDS
    )
    elapsed_seconds = time.monotonic() - started_at
    transfer_count = sum(node.read_log().count("sending a snapshot") for node in nodes)
    return has_caught_up, (
        f"with {100 * usage.used // usage.total}% of the file system used: caught up = {has_caught_up} after "
        f"{elapsed_seconds:.0f} s and {transfer_count} snapshot transfers; {read_message(follower).stderr.strip()[:90]}"
    )


run_case(run_scenario, "the restarted node catches up, if necessary by discarding its old ledger")
