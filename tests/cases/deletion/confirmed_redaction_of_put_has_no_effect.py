"""A redaction of a record value gets a receipt, and the value stays readable at the station.

The redaction is in the same request as its put, so the leader's check does not see the put. It must
either be refused, because the value is current, or erase the value. A member that joins later shows the
same event as redacted. With `--control` the value is redacted after it has been overwritten.
"""

from harness import IS_CONTROL, SigningOrganization, run_case


def run_scenario():
    alpha, beta = SigningOrganization("alpha", worker_threads=None), SigningOrganization("beta", worker_threads=None)
    alice, bob = alpha.enrol_person("alice"), beta.enrol_person("bob")
    realm = alice.create_realm()
    put = alice.sign_put(realm, realm.id, "key", b"secret")
    overwrite = alice.sign_put(realm, realm.id, "key", b"public")
    if IS_CONTROL:
        alice.commit_batch([put, overwrite])
        (redaction,) = alice.submit_batch([alice.sign_redaction(put)])
    else:
        _, redaction = alice.submit_batch([put, alice.sign_redaction(put)])
        alice.commit_batch([overwrite])
    alice.add_member(realm, realm.id, bob)
    views = {
        person.organization.name: next(event for event in person.list_events(realm) if event["event_id"] == put["id"])
        for person in (alice, bob)
    }
    expected_status = "redacted" if redaction["status"] == "committed" else "available"
    summary = ", ".join(f"{name} serves {view['body_status']} {view['content']}" for name, view in views.items())
    return (
        all(view["body_status"] == expected_status for view in views.values()),
        f"the redaction is {redaction['status']}; {summary}",
    )


run_case(run_scenario, "the redaction is refused, or both organizations serve the first value as redacted")
