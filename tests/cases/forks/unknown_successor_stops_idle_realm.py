"""A recovered station must stop a realm that an organization unknown to its recovery had taken over, before it forks it.

With `--control` the lost commits hold no transfer, and the realm does not stop.
"""

from harness import IS_CONTROL, retry_cli, run_case, run_cli, summarize_result, wait_until
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    realm, _ = create_forked_transfer(transfer_count=1, post_count=0, is_member_unknown=True)

    def is_stopped():
        return "had transferred it" in run_cli("doctor", "--config", "alpha0", check=False).stdout

    wait_until(is_stopped, 5 if IS_CONTROL else 60, interval_seconds=1)
    post = run_cli("post", realm, "x", "-c", "alpha", "--retry-timeout", "10s", check=False)
    if IS_CONTROL:
        return not is_stopped(), f"alpha's post: {summarize_result(post)}"
    retry_cli("post", realm, "at the new station", "-c", "beta")
    return "diverged" in post.stderr, f"alpha's post: {summarize_result(post)}"


run_case(run_scenario, "the recovered station refuses a post as `diverged`, and the new one commits")
