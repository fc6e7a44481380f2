"""A recovered station and one that it could not ask, and that had taken the realm over, both confirm commits.

B-3. The backup and the copy of `identity/` precede beta's admission. `--control` leaves out the transfer.
"""

from harness import run_case, run_cli, wait_for_realm_finding, wait_until
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    realm, member = create_forked_transfer(transfer_count=1, is_member_unknown=True)
    wait_for_realm_finding(member, "diverged")

    def has_refused_post():
        post = ("post", realm, "x", "--retry-timeout", "10s")
        return any("diverged" in run_cli(*post, "-c", name, check=False).stderr for name in ("alpha", "beta"))

    is_refused = wait_until(has_refused_post, 5, interval_seconds=1)
    return is_refused, f"a post is refused: {is_refused}"


run_case(run_scenario, "one of the two organizations refuses a post as `diverged`")
