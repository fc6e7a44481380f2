"""A transfer fails at a new station whose recovery has skipped an organization, and so does not end.

The copy began after that recovery, so it must be deleted all the same. `--control` skips nobody.
"""

from harness import IS_CONTROL, create_organization, recover_station, restore_backup, run_comparison_case
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(12)
    (target,), (outsider,) = transfer.next_nodes, create_organization("delta")
    target.run_command("consortium", "update", "consortium.json")
    target.run_command("station", "backup", "beta.backup")
    if not IS_CONTROL:
        outsider.stop_server()
    restore_backup(target, "beta.backup")
    recover_station(target, "beta", "--wait", 10, "--skip-unreachable")
    transfer.start_transfer()
    transfer.wait_for_partial_copy()
    transfer.command.kill()
    is_deleted = transfer.wait_for_deletion()
    is_recovering = target.get_operator_json("/station/status")["recovery"] is not None
    return (True, not IS_CONTROL, "former"), (is_deleted, is_recovering, transfer.describe_station())


run_comparison_case(run_scenario)
