"""`person offboard --new-owner ID` makes a person who does not exist a realm's only owner, which nobody can undo.

The id is that of a member from another organization, given without `@ORGANIZATION`. The command takes it for a person
of its own organization, whose grants it could check. The control passes `ID@ORGANIZATION`.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result, wait_for_head

EXPECTED = "the command refuses the unknown person, or the realm has an owner who can sign"


def run_scenario():
    alpha, beta = Organization("alpha"), Organization("beta")
    realm = create_realm("project", "alpha", "beta", is_accepted=False)
    new_owner = beta.person_reference if IS_CONTROL else beta.person_reference.split("@")[0]
    result = run_cli("person", "offboard", "alpha", "--new-owner", new_owner, "-c", "alpha-admin", check=False)
    if result.returncode:
        return True, summarize_result(result)
    wait_for_head(realm, *alpha.nodes, *beta.nodes)
    members = run_json("member", "list", realm, "-c", "beta")["members"]
    owners = [
        f"{view['member']['person']}@{view['member']['organization_name']}"
        for view in members
        if view["role"] == "owner"
    ]
    persons = [view["identity"] for view in run_json("person", "list", "-c", "alpha-admin")["persons"]] + [
        beta.person_reference
    ]
    repetition = run_cli(
        "person",
        "offboard",
        alpha.person_reference.split("@")[0],
        "--new-owner",
        beta.person_reference,
        "-c",
        "alpha-admin",
        check=False,
    )
    invitation = run_cli("invite", beta.add_person("carol"), realm, "-c", "beta", check=False)
    has_live_owner = any(owner in persons for owner in owners)
    return has_live_owner or "only owner" in result.stdout, (
        f"{summarize_result(result)}; has_live_owner {has_live_owner}; repetition: status {repetition.returncode}; "
        f"invite by the intended owner: status {invitation.returncode}"
    )


run_case(run_scenario, EXPECTED)
