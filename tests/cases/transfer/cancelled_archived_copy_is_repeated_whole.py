"""The new station has archived part of a copy when the owner cancels the transfer.

The archive must lose the private body. After a second attempt the station must have every body, also once it has been
restored from a backup that it took during the first attempt.
"""

import shutil

from harness import (
    create_archive_table,
    find_files_with,
    log_progress,
    recover_station,
    restore_backup,
    run_comparison_case,
    wait_for_manifest,
    wait_until,
)
from harness.scenarios.slow_transfer import PRIVATE_MARKER, SlowTransfer

STORAGE_TABLE = '[storage]\ndisk_budget = "32 MiB"\nmin_local_history = "1s"\n'


def run_scenario():
    transfer = SlowTransfer(32, next_tables=STORAGE_TABLE + create_archive_table("archive", "1s"))
    (node,) = transfer.next_nodes
    transfer.limit_copy_rate(3 << 20, transfer="withhold_confirmation")
    transfer.start_transfer()
    wait_for_manifest(PRIVATE_MARKER, 60)
    node.run_command("station", "backup", "beta.backup")
    transfer.command.kill()
    is_deleted = transfer.wait_for_deletion()
    is_erased = wait_until(lambda: not find_files_with("archive", PRIVATE_MARKER), 30)
    retry = transfer.retry_transfer()
    log_progress(f"{is_deleted=}, {is_erased=}, {retry=}")
    wait_for_manifest("next post")
    wait_until(lambda: not transfer.has_copy(transfer.former_nodes[0]), 60, "the release")
    # Only the archive then has the private bodies.
    transfer.former_nodes[0].kill_server()
    shutil.rmtree(transfer.former_nodes[0].data_directory / "mirror")
    restore_backup(node, "beta.backup")
    transfer.former_nodes[0].start_server()
    recover_station(node, "beta")
    recovered = transfer.describe_station(), transfer.count_absent_bodies()
    return (True, True, ("committed", "next", 0), ("next", 0)), (is_deleted, is_erased, retry, recovered)


run_comparison_case(run_scenario)
