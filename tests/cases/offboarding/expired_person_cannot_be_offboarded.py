"""`person offboard` cannot end the memberships of a person whose grant has expired or was revoked.

The command needs a live grant, so it fails by name and by id. The person stays a member, and their
organization keeps receiving the realm's bodies. With `--control` both grants are still live.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    alice, administrator = alpha.enrol_person("alice"), beta.administrator
    realm = alice.create_realm()
    persons = {
        "expired": beta.enrol_person("expired", "--lifetime", "1h" if IS_CONTROL else "4s"),
        "revoked": beta.enrol_person("revoked"),
    }
    for person in persons.values():
        alice.add_member(realm, realm.id, person)
    persons["revoked"].wait_for_commit(realm)
    if not IS_CONTROL:
        administrator.run_command("grant", "revoke", "revoked")
    time.sleep(6)

    results = {
        name: administrator.run_command("person", "offboard", person.identity["person"], check=False)
        for name, person in persons.items()
    }
    member_list = alice.run_command("member", "list", realm.id).stdout
    remaining_names = [name for name, person in persons.items() if person.identity["person"] in member_list]
    summary = "; ".join(
        f"offboarding the {name} person by id exited with status {result.returncode}"
        for name, result in results.items()
    )
    return not remaining_names, f"{summary}; remaining members of beta: {remaining_names}"


run_case(run_scenario, "remaining members of beta: []")
