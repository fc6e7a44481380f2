"""A member who is no owner submits a valid acceptance of their own organization's station.

It must be refused before that station gets any body of the private circle.
"""

import json
import time

from harness import find_files_with, run_cli, run_comparison_case
from harness.scenarios.slow_transfer import SlowTransfer


def run_scenario():
    transfer = SlowTransfer(0)
    (target,) = transfer.next_nodes
    result = run_cli("--json", "realm", "transfer", "acceptance.json", "-c", "beta", check=False)
    code = json.loads(result.stderr)["error"]["code"] if result.returncode else "committed"
    time.sleep(2)
    has_body = bool(find_files_with(target.directory, "PRIVATE-MARKER"))
    return ("insufficient_role", False, False), (code, transfer.has_copy(target), has_body)


run_comparison_case(run_scenario)
