"""A recovery must tell a member's damaged commit from overload, for which it waits. The control damages nothing."""

from harness import run_case, run_recovery, summarize_result, wait_until
from harness.scenarios.damaged_only_copy import DamagedOnlyCopy


def run_scenario():
    copy = DamagedOnlyCopy("commit")
    node, key_path, results = copy.station.nodes[0], copy.station.certify_key(), []

    def has_report():
        results.append(run_recovery(node, key_path, "--wait", 5, check=False))
        return results[-1].returncode == 0 or copy.realm in results[-1].stderr

    wait_until(has_report, 60)
    result = results[-1]
    is_reported = copy.realm in result.stderr and "until these organizations have reported" not in result.stderr
    return result.returncode == 0 or is_reported, summarize_result(result, 600)


run_case(run_scenario, "the recovery does not wait for the member's report")
