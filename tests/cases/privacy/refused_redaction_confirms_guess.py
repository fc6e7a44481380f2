"""The error of a refused redaction tells a person outside a circle who wrote an event of that circle.

The outsider knows the event's id and tries each author, also with an invalid basis and after `not_after`.
With `--control` the id is that of no event.
"""

import re
import secrets

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire.protocol import ZERO_HASH


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    alice, bob, carol = (alpha.enrol_person(name) for name in ("alice", "bob", "carol"))
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, bob)
    circle = alice.create_circle(realm, "private")
    (post,) = alice.commit_batch([alice.sign_post(realm, circle, b"text")])
    post_id = secrets.token_hex(32) if IS_CONTROL else post["id"]
    differences = []
    for outsider in (bob, carol):
        for overrides in ({}, {"basis": {"commit_number": 1, "state_digest": ZERO_HASH}}, {"not_after": 1}):
            errors = []
            for author in (alice, bob, carol):
                action = {"type": "message.redact", "author": author.identity, "post": post_id}
                (result,) = outsider.submit_batch([outsider.sign_event(realm, circle, action, **overrides)])
                assert result["status"] != "committed", result
                errors.append((result["code"], re.sub(r"\b\d{13}\b", "TIME", result["message"])))
            if len(set(errors)) > 1:
                differences.append([code for code, _ in errors])
    return not differences, f"codes that depend on the guessed author: {differences}"


run_case(run_scenario, "an outsider gets the same error for each guess")
