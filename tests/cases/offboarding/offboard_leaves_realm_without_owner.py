"""`person offboard --new-owner` makes nobody an owner if the person is the only admin of a circle without the new owner.

docs/cli.md: "That person becomes an owner of the root circle". The keys are revoked, so no owner of the realm has a key.
In the control the child circle has no other member.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the new owner can manage the realm's members"


def run_scenario():
    alpha = Organization("alpha")
    _bob, carol = alpha.add_person("bob"), alpha.add_person("carol")
    realm = create_realm("project", "alpha", "bob", "carol", is_accepted=False)
    run_cli("circle", "create", "project/team", "-c", "alpha")
    if not IS_CONTROL:
        run_cli("invite", carol, f"{realm}/team", "-c", "alpha")
    offboarding = run_cli("person", "offboard", "alpha", "--new-owner", "bob", "-c", "alpha-admin")
    removal = run_cli("member", "remove", realm, carol, "-c", "bob", check=False)
    return removal.returncode == 0, f"member remove: {summarize_result(removal)};\noffboard: {offboarding.stdout}"


run_case(run_scenario, EXPECTED)
