"""`--reopen` must refuse what it cannot do, and only a count may give up a damaged commit.

A damaged commit keeps its realm closed, also with `--reopen-all`, and `station recover` names it. The count ends the
recovery, and can be repeated after a new commit.
"""

from harness import count_unreported_organizations, retry_cli, run_case, run_recovery, summarize_result, wait_until
from harness.scenarios.damaged_only_copy import DamagedOnlyCopy

UNKNOWN_REALM = "ab" * 32


def run_scenario():
    copy = DamagedOnlyCopy("commit")
    node, key_path, kept_count = copy.station.nodes[0], copy.station.certify_key(), copy.commit_count - 1

    def recover(*options):
        return run_recovery(node, key_path, "--wait", 1, "--skip-unreachable", *options, check=False)

    def assert_failure(expected_text, *options):
        result = recover(*options)
        assert result.returncode and expected_text in result.stderr, summarize_result(result, 1000)

    unsent_text = f"of beta lists commit {kept_count} and has not sent its log"
    wait_until(lambda: unsent_text in recover().stderr, 120, "beta's partial report")
    assert_failure(unsent_text, "--reopen-all")
    retry_cli("post", copy.intact_realm, "x", "-c", "alpha")
    assert_failure(unsent_text, "--reopen", copy.realm)
    for suffix in ("", "@0", "@3"):
        assert_failure("does not know it", "--reopen", UNKNOWN_REALM + suffix)

    reopening = ("--reopen", f"{copy.realm}@{kept_count}")
    first = recover(*reopening)
    wait_until(lambda: not count_unreported_organizations(node), 60, "the end of the recovery")
    retry_cli("post", copy.realm, "x", "-c", "alpha")
    assert_failure("already chosen", "--reopen", f"{copy.realm}@{kept_count - 1}")
    second = recover(*reopening)
    return first.returncode == second.returncode == 0, f"{summarize_result(first)}; {summarize_result(second)}"


run_case(run_scenario, "`--reopen REALM_ID@COUNT` succeeds twice")
