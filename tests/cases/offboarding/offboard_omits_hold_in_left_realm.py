"""`person offboard` neither releases nor lists a hold in a realm from which the person was removed earlier.

One realm is the organization's own, and in the other it has no member left. The control does not remove the person.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json

EXPECTED = "each hold is released, or the command lists its realm"


def run_scenario():
    alpha, _ = Organization("alpha"), Organization("beta")
    reference = alpha.add_person("bob")
    realms = {owner: create_realm(f"{owner}-project", owner, "bob") for owner in ("alpha", "beta")}
    free_realm = create_realm("free", "alpha", "bob")
    for owner, realm in realms.items():
        run_cli("record", "put", realm, "task", "todo", "-c", "bob")
        run_cli("record", "claim", realm, "task", "--hold", "7d", "-c", "bob")
        if not IS_CONTROL:
            run_cli("member", "remove", realm, reference, "-c", owner)
    run_cli("member", "remove", free_realm, reference, "-c", "alpha")
    report = run_json("person", "offboard", "bob", "-c", "alpha-admin")
    held_realms = {
        realm
        for owner, realm in realms.items()
        if run_cli("record", "claim", realm, "task", "-c", owner, check=False).returncode
    }
    listed_realms = {hold["realm"] for hold in report.get("former_realm_holds", [])}
    return held_realms == listed_realms, f"{len(held_realms)} realms have a hold; listed: {listed_realms}"


run_case(run_scenario, EXPECTED)
