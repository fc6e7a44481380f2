"""After `--reopen-all`, a skipped member that had taken the realm over and the recovered station both confirm commits.

B-3. `--control` leaves out the transfer.
"""

from harness import IS_CONTROL, run_case, run_cli, summarize_result, wait_for_realm_finding, wait_until
from harness.scenarios.forked_transfer import create_forked_transfer


def run_scenario():
    realm, member = create_forked_transfer(transfer_count=1)
    wait_for_realm_finding(member, "diverged")
    posts = [
        run_cli("post", realm, "x", "-c", name, "--retry-timeout", "10s", check=False) for name in ("alpha", "beta")
    ]
    stopped, continued = reversed(posts) if IS_CONTROL else posts
    if not IS_CONTROL and "diverged" in stopped.stderr:
        assert "after the recovery" in run_cli("events", realm, "-c", "alpha").stdout, "alpha has lost its post"
        assert "stopped" in run_cli("realm", "list", "-c", "alpha").stdout, "alpha lists the realm as running"
        doctor = ("doctor", "--config", "alpha0")
        wait_until(lambda: "had transferred it" in run_cli(*doctor, check=False).stdout, 60, "the cause in `doctor`", 1)
    return "diverged" in stopped.stderr and continued.returncode == 0, f"posts: {list(map(summarize_result, posts))}"


run_case(run_scenario, "one of the two organizations refuses a post as `diverged`, and the other commits one")
