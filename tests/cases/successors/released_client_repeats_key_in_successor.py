"""A released command must not repeat a keyed post, or overwrite an update, by a name that has passed to a successor.

Promise: successors.md: "A key that is in use in the old realm fails with `idempotency_conflict`", and a record that was
read there "must be read again before a write without an expected version".
Trigger: the command of 6391ee76 posts under a key and reads a record. The node then resolves the name to the successor
for it too, but only new clients make those checks. The control uses this build's command.
"""

from harness import BINARY, BINARY_6391EE76, IS_CONTROL, run_cli, run_comparison_case
from harness.scenarios.lost_station import Project, read_values


def run_command(*arguments):
    return run_cli(*arguments, "-c", "beta", binary=BINARY if IS_CONTROL else BINARY_6391EE76, check=False)


def run_scenario():
    project = Project()
    post = ["post", "project", "pay 100", "--idempotency-key", "invoice-7"]
    run_cli("record", "put", "project", "balance", "100", "-c", "alpha")
    project.wait_for_members()
    run_command("record", "get", "project", "balance", "--worker", "payer").check_returncode()
    run_command(*post).check_returncode()
    project.stop_station()
    project.continue_realm()

    run_cli("record", "put", "project", "balance", "150", "--expect", "any", "-c", "beta")
    run_command("record", "put", "project", "balance", "0", "--worker", "payer")
    is_posted_again = run_command(*post).stdout.startswith("committed")
    actual = {"is_posted_again": is_posted_again} | read_values("project", "beta")
    return {"is_posted_again": False, "balance": "150"}, actual


run_comparison_case(run_scenario)
