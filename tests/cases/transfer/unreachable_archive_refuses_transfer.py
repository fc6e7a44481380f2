"""The station has private bodies only in its archive, whose block objects are absent during a transfer.

The transfer must fail and leave the realm writable. Once the objects are back, it must copy every body.
"""

from pathlib import Path

from harness import enable_archive, find_files_with, post_filler, run_comparison_case, set_faults, wait_until
from harness.scenarios.slow_transfer import PRIVATE_MARKER, SlowTransfer


def run_scenario():
    transfer = SlowTransfer(0)
    (node,) = transfer.former_nodes
    enable_archive([node], "32 MiB")
    post_filler("project/private", "alpha", 32 << 20)
    wait_until(lambda: not find_files_with(node.data_directory / "governed", PRIVATE_MARKER), 60, "the local release")
    node.restart_server()
    (path,) = find_files_with("archive", PRIVATE_MARKER)
    moved_path = Path(path).rename("moved-object")
    set_faults(transfer.next_nodes)
    transfer.start_transfer()
    failure = transfer.wait_for_result(), transfer.describe_station()
    moved_path.rename(path)
    expected = ("status 5: invalid_transfer", "former"), ("committed", "next", 0)
    return expected, (failure, transfer.retry_transfer())


run_comparison_case(run_scenario)
