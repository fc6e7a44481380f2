"""Damage makes a private body look erased on the station's leader only. A transfer must not lose that body.

The damage is that of `damage/zeroed_body_passes_scrub`. Both followers have the body. `--control` damages nothing.
"""

from harness import IS_CONTROL, find_files_with, find_leader, make_leader, run_comparison_case
from harness.scenarios.slow_transfer import PRIVATE_MARKER, SlowTransfer

ERASED_BODY_HEADER = bytes([0x48, 0, 0, 0, 0])
SALT_BYTES = 16


def run_scenario():
    transfer = SlowTransfer(1, former_count=3)
    leader = find_leader(transfer.former_nodes)
    # A backup forces a checkpoint, so the restart does not write the body again.
    leader.run_command("station", "backup", "alpha.backup")
    leader.stop_server()
    (path,) = find_files_with(leader.data_directory / "governed", PRIVATE_MARKER)
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            file.seek(file.read().index(PRIVATE_MARKER.encode()) - SALT_BYTES - len(ERASED_BODY_HEADER))
            file.write(ERASED_BODY_HEADER)
    leader.start_server()
    leader.wait_until_ready()
    make_leader(transfer.former_nodes, leader)
    return ("committed", "next", 0), transfer.retry_transfer()


run_comparison_case(run_scenario)
