"""After a skipped volume, a recovery cannot adopt later volumes that together exceed the disk budget.

It replays them without listing them, so their commits stay on disk. The damaged volume has one post of another realm.
`--control` damages no volume.
"""

import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_recover_arguments,
    certify_key,
    create_archive_table,
    create_organization,
    create_realm,
    find_files_with,
    post_filler,
    read_body_status,
    restore_backup,
    run_case,
    run_json,
    sample_disk_usage,
    start_process,
    wait_until,
)

BUDGET_MIB = 32
RECOVERY_TIMEOUT_SECONDS = 60
STALL_TIMEOUT_SECONDS = 15
TABLE = f'[storage]\ndisk_budget = "{BUDGET_MIB} MiB"\nmin_local_history = "1s"\ncheckpoint_interval_seconds = 1\n'


def post_and_archive(realm, text):
    """Return the post's event id and the path of its volume's manifest."""
    event_id = run_json("post", realm, text, "--retry-timeout", "60s")["event_id"]
    path = wait_until(lambda: find_files_with("archive", text), 60, f"{text} is archived")[0].with_suffix(".manifest")
    wait_until(path.exists, 60, f"{path} exists")
    return event_id, path


def wait_for_resumed_recovery(node, deadline):
    """Wait until `node` has completed its recovery without an operator, which makes it ready."""
    applied_index, progress_time = 0, time.monotonic()

    def check_readiness():
        nonlocal applied_index, progress_time
        status = node.try_get_operator_json("/status")
        if status and status["consensus"]["applied_index"] > applied_index:
            applied_index, progress_time = status["consensus"]["applied_index"], time.monotonic()
        if time.monotonic() - progress_time > STALL_TIMEOUT_SECONDS:
            raise RuntimeError(f"the recovery has stalled for {STALL_TIMEOUT_SECONDS} s at {applied_index=}")
        return status and status["is_ready"]

    wait_until(check_readiness, deadline - time.monotonic(), "the resumed recovery has ended")


def run_scenario():
    (node,) = create_organization("alpha", tables=TABLE + create_archive_table("archive", "1s"))
    realm, damaged_realm = create_realm("intact", "alpha"), create_realm("damaged", "alpha")
    post_and_archive(realm, "BEFORE-THE-BACKUP")
    node.run_command("station", "backup", "alpha.backup")
    _, manifest_path = post_and_archive(damaged_realm, "AFTER-THE-BACKUP")
    post_filler(realm, "alpha", 3 * BUDGET_MIB // 2 << 20)
    event_id, _ = post_and_archive(realm, "AFTER-THE-FILLER")
    node.kill_server()
    if not IS_CONTROL:
        content = bytearray(manifest_path.with_suffix(".commits").read_bytes())
        content[100] ^= 1
        manifest_path.with_suffix(".commits").write_bytes(content)

    old_manifests = set(Path("archive").rglob("*.manifest"))
    restore_backup(node, "alpha.backup")
    sizes = sample_disk_usage(node)
    command = [BINARY, *build_recover_arguments(certify_key(node, "alpha"), "--skip-archive", "--wait", 5)]
    recovery = start_process([*command, "--config", node.directory], "recover.log")
    # The next attempt must continue beside the volumes that this one has written with its new key.
    is_interrupted = not IS_CONTROL and wait_until(
        lambda: len(set(Path("archive").rglob("*.manifest")) - old_manifests) > 2, 60
    )
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    if is_interrupted:
        node.kill_server()
        recovery.kill()
        node.start_server()
        wait_for_resumed_recovery(node, deadline)
        recovery = start_process(recovery.args, "recover.log")
    wait_until(lambda: recovery.poll() is not None, deadline - time.monotonic())
    is_available = recovery.poll() == 0 and read_body_status(realm, event_id, "alpha") == "available"
    return is_available and max(sizes) <= BUDGET_MIB, (
        f"{is_available=}; a peak of {max(sizes):.0f} MiB; exit status of recover: {recovery.poll()}"
    )


run_case(run_scenario, f"the recovery returns the intact realm's last post within disk_budget = {BUDGET_MIB} MiB")
