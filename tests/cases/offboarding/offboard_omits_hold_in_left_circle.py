"""`person offboard` neither releases nor lists a hold in a circle from which the person was removed earlier.

The control does not remove the person first.
"""

from harness import IS_CONTROL, Organization, create_realm, run_case, run_cli, run_json, summarize_result

EXPECTED = "the hold is released, or the command lists it"


def run_scenario():
    organization = Organization("alpha")
    organization.add_person("bob")
    realm = create_realm("project", "alpha", "bob", is_accepted=False)
    run_cli("context", "use", "alpha")
    run_cli("circle", "create", "project/tasks")
    run_cli("invite", "bob", "project/tasks")
    run_cli("record", "put", "project/tasks", "task-1", "todo")
    run_cli("record", "claim", f"{realm}/tasks", "task-1", "--hold", "7d", "-c", "bob")
    if not IS_CONTROL:
        run_cli("member", "remove", "project/tasks", "bob")
    report = run_json("person", "offboard", "bob", "-c", "alpha-admin")
    claim = run_cli("record", "claim", "project/tasks", "task-1", check=False)
    is_listed = any(outcome["remaining_holds"] for outcome in report["realms"])
    return is_listed or claim.returncode == 0, f"realms {report['realms']}; claim: {summarize_result(claim)}"


run_case(run_scenario, EXPECTED)
