"""`record erase` and a redaction must keep a protected record's current value while its policy admits a member.

In the control the record has no policy.
"""

from harness import IS_CONTROL, SigningOrganization, run_comparison_case


def run_scenario():
    alpha = SigningOrganization("alpha")
    owner, writer = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, writer)
    policy = [] if IS_CONTROL else ["--writer", writer.reference]
    writer.run_command("record", "put", realm.id, "key", "earlier", "--expect", "absent", *policy)
    writer.run_command("record", "put", realm.id, "key", "current", "--expect", "any")
    for person in writer, owner:
        person.run_command("record", "erase", realm.id, "key")
    puts = [event for event in owner.list_events(realm) if event["action"]["type"] == "record.put"]
    put = {"realm": realm, "circle": realm.id, "author": writer.identity, "id": puts[-1]["event_id"]}
    (outcome,) = owner.submit_batch([owner.sign_redaction(put)])
    return ["redacted", "available", "refused"], [*(event["body_status"] for event in puts), outcome["status"]]


run_comparison_case(run_scenario)
