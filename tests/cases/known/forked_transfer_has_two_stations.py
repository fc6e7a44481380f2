"""After `--reopen-all`, a skipped member that had taken the realm over and the recovered station both confirm commits.

B-3. `--control` leaves out the transfer.
"""

from support import *


def run_scenario():
    realm, member = create_forked_transfer(transfer_count=1)
    wait_for_realm_finding(member, "diverged")
    posts = [
        run_cli("post", realm, "x", "-c", name, "--retry-timeout", "10s", check=False) for name in ("alpha", "beta")
    ]
    return any("diverged" in post.stderr for post in posts), f"posts: {list(map(summarize_result, posts))}"


run_case(run_scenario, "one of the two organizations refuses a post as `diverged`")
