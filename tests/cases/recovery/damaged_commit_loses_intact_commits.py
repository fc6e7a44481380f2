"""If the only copy of a lost commit is damaged, the operator must be able to keep the intact commits before it.

`--control` damages nothing.
"""

from harness import run_case, run_recovery, summarize_result
from harness.scenarios.damaged_only_copy import POST_COUNT, DamagedOnlyCopy


def run_scenario():
    copy = DamagedOnlyCopy("commit")
    node, key_path = copy.station.nodes[0], copy.station.certify_key()
    result = run_recovery(node, key_path, "--wait", 10, check=False)
    copy.assert_damage_is_found()
    if result.returncode:
        options = ["--skip-unreachable", "--reopen", f"{copy.realm}@{copy.commit_count - 1}"]
        result = run_recovery(node, key_path, "--wait", 5, *options, check=False)
    statuses = None if result.returncode else copy.read_body_statuses("alpha")[:-1]
    return statuses == ["available"] * (POST_COUNT - 1), f"{summarize_result(result, 500)}; {statuses=}"


run_case(run_scenario, "`--reopen REALM_ID@COUNT` keeps every commit before the damaged one")
