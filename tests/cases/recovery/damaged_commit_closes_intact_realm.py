"""A member's damaged commit of one realm must not keep a recovery from opening another realm of that member.

`--control` damages nothing.
"""

from harness import run_case, run_cli, run_recovery, summarize_result
from harness.scenarios.damaged_only_copy import DamagedOnlyCopy


def run_scenario():
    copy = DamagedOnlyCopy("commit")
    options = ["--wait", 10, "--skip-unreachable", "--reopen", copy.intact_realm]
    recovery = run_recovery(copy.station.nodes[0], copy.station.certify_key(), *options, check=False)
    copy.assert_damage_is_found()
    post = run_cli("post", copy.intact_realm, "x", "-c", "alpha", "--retry-timeout", "5s", check=False)
    return post.returncode == 0, f"recover: {summarize_result(recovery, 500)}; post: {summarize_result(post)}"


run_case(run_scenario, "the intact realm takes a post after `--reopen REALM_ID`")
