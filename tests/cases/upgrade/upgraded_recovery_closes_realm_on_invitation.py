"""After a 0.2.0 `recover --skip-unreachable` and the upgrade, an invitation closes a working realm, and no option opens it.

gamma is down and shares no realm. After alpha's upgrade, a person of gamma is invited.
"""

from harness import create_realm, open_fixture, run_case, run_cli, summarize_result

EXPECTED = "the realm takes commits after the invitation"


def run_scenario():
    fixture = open_fixture("unfinished_recovery_0_2_0")
    gamma = fixture.gamma
    fixture.alpha.start_servers()
    realm = create_realm("project", "alpha")
    run_cli("post", realm, "before the invitation", "-c", "alpha")
    run_cli("member", "add", realm, gamma.person_reference, "-c", "alpha")
    post = run_cli("post", realm, "after the invitation", "-c", "alpha", "--retry-timeout", "20s", check=False)
    return post.returncode == 0, f"post: {summarize_result(post)}"


run_case(run_scenario, EXPECTED)
