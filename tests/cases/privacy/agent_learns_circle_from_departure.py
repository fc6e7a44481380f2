"""An agent outside its scope gets `out_of_scope`, whatever its person's roles are.

An agent that may only post in one realm issues a sub-agent with the scope of an offboarding key, which signs
`member.leave` in another realm. Its person is the only admin of a circle there, and the refusal must not name that
circle. The control gives the sub-agent one action less.
"""

from harness import IS_CONTROL, SigningOrganization, run_case

OFFBOARDING_ACTIONS = ["read", "record.put", "member.add", "member.set_role", "member.leave", "member.remove"]


def run_scenario():
    alpha = SigningOrganization("alpha")
    person, colleague = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    allowed_realm, hidden_realm = person.create_realm("allowed"), person.create_realm("hidden")
    circle = person.create_circle(hidden_realm, "merger")
    for parent in hidden_realm.id, circle:
        person.add_member(hidden_realm, parent, colleague)
    (agent,) = person.issue_agents(1, {"realms": [allowed_realm.id], "actions": ["message.post"]})
    (sub_agent,) = agent.issue_agents(1, {"actions": OFFBOARDING_ACTIONS[:-1] if IS_CONTROL else OFFBOARDING_ACTIONS})
    basis = {"commit_number": 0, "state_digest": "00" * 32}
    event = sub_agent.sign_event(hidden_realm, hidden_realm.id, {"type": "member.leave"}, basis=basis)
    (outcome,) = sub_agent.submit_batch([event])
    return outcome[
        "code"
    ] == "out_of_scope", f"{outcome['code']}: {outcome['message'].replace(circle, 'HIDDEN_CIRCLE')}"


run_case(run_scenario, "out_of_scope")
