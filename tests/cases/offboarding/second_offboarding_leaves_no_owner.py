"""Two offboardings with `--new-owner` leave a realm whose only owner has no key.

The first owner stays a member, because the new owner is not in their circle. They then count as the remaining owner when
the second one leaves, so nobody is appointed. With `--control` the child circle has no other member.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, summarize_result

EXPECTED = "the new owner can manage the realm's members"


def run_scenario():
    alpha = Organization("alpha")
    persons = {name: alpha.add_person(name) for name in ("bob", "carol", "dave")}
    realm = create_realm("project", "alpha", *persons, is_accepted=False)
    run_cli("member", "set-role", realm, persons["dave"], "owner", "-c", "alpha")
    run_cli("circle", "create", "project/team", "-c", "alpha")
    if not IS_CONTROL:
        run_cli("invite", persons["carol"], f"{realm}/team", "-c", "alpha")
    for name in ("alpha", "dave"):
        offboarding = run_cli("person", "offboard", name, "--new-owner", "bob", "-c", "alpha-admin")
    removal = run_cli("member", "remove", realm, persons["carol"], "-c", "bob", check=False)
    return removal.returncode == 0, f"member remove: {summarize_result(removal)};\noffboard: {offboarding.stdout}"


run_case(run_scenario, EXPECTED)
