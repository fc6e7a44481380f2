"""A second administrator signs codes with the identity nonces of other people, and is then revoked.

Promise: AUTH-16. The first administrator's approval must give no key to a live, expired or invited
person, and must enrol nobody with a revoked key's code. The control keeps the nonces and revokes nobody.
A roster file of version 0.3.0 lets the second administrator choose the nonces.
"""

import json
import time
from pathlib import Path

from harness import BINARY_0_3_0, IS_CONTROL, create_organization, run_case, run_cli, run_json
from harness.scenarios.enrolment import Machine

FORGED_EMAILS = ["as-expired@example.org", "as-invited@example.org", "as-live@example.org"]
INVITED_EMAIL, HONEST_EMAIL, LATE_EMAIL = "invited@example.org", "honest@example.org", "late@example.org"
LIFETIME_SECONDS = 8


def enrol_person(machine, name, *options):
    """Return the person's identity nonce."""
    machine.run_command("grant", "issue", name, "-o", f"{name}.json", *options)
    chain = run_json("whoami", "--credential", f"{name}.json", env=machine.environment)["chain"]
    return chain[-1]["grant"]["identity_nonce"]


def find_roster_file(machine) -> Path:
    (path,) = machine.home_directory.glob("enrolment/*.json")
    return path


def approve_codes(machine):
    output = machine.run_json("enrolment", "approve")
    return output["approved"], {email: reason["code"] for email, reason in output.get("skipped", {}).items()}


def run_scenario():
    (node,) = create_organization("alpha")
    run_cli("grant", "issue", "second", "--root-key", "alpha-keys/root.key", "-o", "second.json")
    first, second = Machine("first", node), Machine("second", node, credential_path="second.json")
    expired_nonce = enrol_person(first, "expired", "--lifetime", f"{LIFETIME_SECONDS}s")
    expiry_time = time.monotonic() + LIFETIME_SECONDS
    Machine("first", node, BINARY_0_3_0).import_people(INVITED_EMAIL)
    first.list_statuses()
    invited_nonce = json.loads(find_roster_file(first).read_text())[INVITED_EMAIL]["grant_nonce"]
    nonces = [expired_nonce, invited_nonce, enrol_person(first, "live")]

    codes = Machine("second", node, BINARY_0_3_0, "second.json").import_people(*FORGED_EMAILS, HONEST_EMAIL, LATE_EMAIL)
    entries = json.loads(find_roster_file(second).read_text())
    if not IS_CONTROL:
        for email, nonce in zip(FORGED_EMAILS, nonces, strict=True):
            entries[email]["grant_nonce"] = nonce
    find_roster_file(second).write_text(json.dumps(entries))
    second.list_statuses()
    for email in [*FORGED_EMAILS, HONEST_EMAIL]:
        Machine(email, node).redeem_code(codes[email])
    time.sleep(max(0, expiry_time - time.monotonic()))
    outcomes = [approve_codes(first)]

    Machine(LATE_EMAIL, node).redeem_code(codes[LATE_EMAIL])
    if not IS_CONTROL:
        first.run_command("grant", "revoke", "second", "--root-key", "alpha-keys/root.key")
    outcomes.append(approve_codes(first))
    expected = [
        ([HONEST_EMAIL], dict.fromkeys(FORGED_EMAILS, "invalid_request")),
        ([], dict.fromkeys([*FORGED_EMAILS, LATE_EMAIL], "grant_revoked")),
    ]
    if IS_CONTROL:
        expected = [([*FORGED_EMAILS, HONEST_EMAIL], {}), ([LATE_EMAIL], {})]
    return outcomes == expected, outcomes


run_case(run_scenario, "another administrator's code enrols only a new person, and only while its signer is live")
