"""After `recover --skip-unreachable`, one invitation closes a realm that was created after the recovery.

beta is down and shares no realm with alpha. alpha recovers without it, creates a realm, and invites a person of beta.
The control invites the same person of the same stopped organization, after a recovery in which beta has reported.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the new realm takes posts and serves reads after the invitation"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    alpha.nodes[0].run_command("station", "backup", "alpha.backup")
    if not IS_CONTROL:
        beta.stop_servers()
    alpha.restore_backup("alpha.backup")
    alpha.recover_station("--wait", 3, "--skip-unreachable")
    if IS_CONTROL:
        beta.stop_servers()
    realm = create_realm("project", "alpha")
    run_cli("post", realm, "before the invitation", "-c", "alpha")
    run_cli("invite", beta.person_reference, realm, "-c", "alpha")
    options = ["-c", "alpha", "--retry-timeout", "5s"]
    results = {
        "post": run_cli("post", realm, "after the invitation", *options, check=False),
        "events": run_cli("events", realm, *options, check=False),
        "member remove": run_cli("member", "remove", realm, beta.person_reference, *options, check=False),
    }
    actual = "; ".join(f"{name}: {summarize_result(result)}" for name, result in results.items())
    return not any(result.returncode for result in results.values()), actual


run_case(run_scenario, EXPECTED)
