"""Without `--new-owner`, an offboarding reports success and leaves a realm whose only remaining owner has no key.

Promise: cli.md, "Offboarding", treats "the others ... have no live grant" like the only owner, who stays in the realm
until `--new-owner` is added. The control removes the other owner from the realm instead of revoking their key.
"""

from harness import IS_CONTROL, create_organization, get_person_reference, run_case, run_cli, run_json

EXPECTED = "the first command is unfinished, and its repetition with --new-owner appoints that person"


def run_scenario():
    create_organization("alpha", worker_threads=None)
    options = ["--credential", "alpha-admin.json"]
    person_id = get_person_reference("alpha").split("@")[0]
    realm_id = run_json("realm", "create", "project")["realm"]
    for name, role in (("carol", "owner"), ("dave", "writer")):
        run_cli("grant", "issue", name, "-o", f"{name}.json", *options)
        run_cli("invite", name, "project", "--role", role)
    if IS_CONTROL:
        run_cli("member", "remove", "project", "carol")
    else:
        run_cli("grant", "revoke", "carol", *options)
    has_left = run_json("person", "offboard", person_id, *options)["has_left_all_realms"]
    run_cli("person", "offboard", person_id, "--new-owner", "dave", *options)
    role = run_json("realm", "show", realm_id, "--credential", "dave.json")["role"]
    return not has_left and role == "owner", f"has_left_all_realms: {has_left}; role of the new owner: {role}"


run_case(run_scenario, EXPECTED)
