"""`person offboard FULL_ID` exits with 4 for a member whose last grant is the temporary one of an earlier offboarding.

Another organization cannot know of the offboarding and invites the person afterwards. The person's organization then
receives that realm's bodies and cannot leave it with the documented command. The control ends the person's grant with
`grant revoke` instead of the first offboarding.
"""

from harness import (
    IS_CONTROL,
    create_organization,
    create_realm,
    create_shared_realm,
    get_person_reference,
    run_case,
    run_cli,
    run_json,
    wait_for_head,
)


def run_scenario():
    (station,) = create_organization("alpha", worker_threads=None)
    (member,) = create_organization("beta", worker_threads=None)
    create_shared_realm("first")
    reference = get_person_reference("beta")
    person_id = reference.partition("@")[0]
    admin_options = ["-c", "beta", "--credential", "beta-admin.json"]
    if IS_CONTROL:
        run_cli("grant", "revoke", "person", *admin_options)
    elif not run_json("person", "offboard", "person", *admin_options)["has_left_all_realms"]:
        raise RuntimeError("the first offboarding is unfinished")
    realm = create_realm("second", "alpha")
    run_cli("invite", reference, "second", "-c", "alpha")
    wait_for_head(realm, station, member)
    result = run_cli("person", "offboard", person_id, *admin_options, check=False)
    is_member = person_id in run_cli("member", "list", "second", "-c", "alpha").stdout
    return not is_member, f"status {result.returncode}, is_member={is_member}: {result.stderr.strip()}"


run_case(run_scenario, "the offboarding by full id leaves the realm")
