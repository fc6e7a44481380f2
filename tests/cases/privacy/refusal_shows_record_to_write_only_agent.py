"""A refusal gives a record's version, holder and hold time to an agent that lacks `read`.

`explain` withholds these details from the same agent. With `--control` only `explain` is used.
"""

import time

from harness import IS_CONTROL, SigningOrganization, run_case


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    alice, bob = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    hold_until = int(time.time() * 1000) + 3_600_000
    (put,) = bob.commit_batch([bob.sign_put(realm, realm.id, "task", b"value", hold_until=hold_until)])
    (agent,) = alice.issue_agents(1, {"actions": ["record.put"]})
    assert agent.fetch_json(f"/v1/realms/{realm.id}/circles/{realm.id}/record", key="task")[1]["code"] == "out_of_scope"
    events = [agent.sign_put(realm, realm.id, "task", b"", expected) for expected in (0, "any")]
    messages = [
        agent.fetch_json("/v1/explain", {"realm": realm.id, "circle": realm.id, "action": event["action"]})[1]["error"][
            "message"
        ]
        for event in events
    ]
    if not IS_CONTROL:
        messages += [result["message"] for result in agent.submit_batch(events)]
    details = {
        "version": f"({put['commit'] * 4096 + put['index']})",
        "holder": bob.identity["person"],
        "hold time": str(hold_until),
    }
    revealed = [name for name, text in details.items() if any(text in message for message in messages)]
    return not revealed, f"revealed: {revealed}; last message: {messages[-1]}"


run_case(run_scenario, "no error shows the record's version, holder or hold time to an agent without `read`")
