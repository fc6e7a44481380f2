"""A person whose node has no room for a realm must be able to name a circle after a missed change of their role.

Promise: OPS-9. The control names the circle by its id.
"""

from harness import IS_CONTROL, run_comparison_case, wait_until
from harness.scenarios.full_member import TIMEOUT_SECONDS, FullMember


def run_scenario():
    scenario = FullMember()
    alice, bob, realm = scenario.alice, scenario.bob, scenario.realm
    alice.commit_action(realm, realm.id, {"type": "member.set_role", "member": bob.identity, "role": "admin"})
    wait_until(lambda: bob.fetch_json(scenario.path)[1].get("role") == "admin", TIMEOUT_SECONDS, "the new role")
    target = f"{realm.id}/{scenario.circle if IS_CONTROL else 'team'}"
    return "", bob.run_command("post", target, "text", "--retry-timeout", "5s", check=False).stderr


run_comparison_case(run_scenario)
