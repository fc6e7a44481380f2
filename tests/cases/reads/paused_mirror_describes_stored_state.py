"""A node without room for a realm must describe it as of the head that it has served, or not at all.

Promise: READ-1, AUTH-6, OPS-9. The missed commits remove carol, and later make bob an admin. The control gives the
node room.
"""

from harness import IS_CONTROL, run_comparison_case, wait_until
from harness.scenarios.full_member import TIMEOUT_SECONDS, FullMember


def run_scenario():
    scenario = FullMember()
    alice, bob, carol, realm, path = scenario.alice, scenario.bob, scenario.carol, scenario.realm, scenario.path
    if IS_CONTROL:
        scenario.member.nodes[0].restart_server("")

    def wait_for_head():
        number = alice.fetch_json(f"{path}/head")[1]["commit_number"]
        has_head = lambda: bob.fetch_json(f"{path}/head")[1].get("commit_number") == number
        wait_until(has_head, TIMEOUT_SECONDS, "the member serves the head")
        return number

    def list_views(person):
        return [view for view in person.fetch_json("/v1/realm-list")[1]["realms"] if view["id"] == realm.id]

    scenario.remove_member(carol)
    number = wait_for_head()
    views = [bob.fetch_json(path)[1], bob.fetch_json(f"{path}/circles")[1], *list_views(bob)]
    actual = {
        "heads": [view["head"]["commit_number"] for view in views],
        "removed_person_reads": [it for it in (path, f"{path}/circles") if carol.fetch_json(it)[0] == 200],
        "removed_person_views": list_views(carol),
        "circles_status": bob.fetch_json(f"{path}/circles", min_commit=number)[0],
    }
    alice.commit_action(realm, realm.id, {"type": "member.set_role", "member": bob.identity, "role": "admin"})
    wait_for_head()
    circles = bob.fetch_json(f"{path}/circles")[1].get("circles", [])
    actual["role"] = bob.fetch_json(path)[1]["role"]
    actual["has_former_role"] = any(it["id"] == realm.id and it["role"] != "admin" for it in circles)
    commands = [("post", realm.id, "text"), ("member", "leave", realm.id)]
    results = [bob.run_command(*command, check=False) for command in commands]
    actual["errors"] = [result.stderr for result in results if result.returncode]
    expected = {
        "heads": [number] * 3,
        "removed_person_reads": [],
        "removed_person_views": [],
        "circles_status": 200,
        "role": "admin",
        "has_former_role": False,
        "errors": [],
    }
    return expected, actual


run_comparison_case(run_scenario)
