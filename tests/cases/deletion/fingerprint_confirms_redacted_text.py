"""What stays of a redacted message must not confirm a guess of its text.

An agent posts a four-digit code under an idempotency key, and the realm's owner redacts it. The agent then hashes
every code as docs/transactions.md describes, and looks for the result in the event's header. The control posts without
an idempotency key.
"""

import json

from harness import IS_CONTROL, Signer, SigningOrganization, compute_hash, run_case
from harness.wire.borsh import BYTES, STRING, U32

IDEMPOTENCY_DOMAIN, POST_PERMISSION = 0x2F, bytes([10])
# `expected` is `Any`, `hold_ms` is `None` and `override_hold` is false.
DEFAULT_WRITE_FIELDS = bytes(3)


def run_scenario():
    alpha = SigningOrganization("alpha")
    owner, writer = alpha.enrol_person("alice"), alpha.enrol_person("bob")
    realm = owner.create_realm()
    owner.add_member(realm, realm.id, writer)
    writer.run_command("grant", "issue", "worker", "-o", "worker.json")
    agent = Signer.load_file(alpha, "worker.json")
    options = [] if IS_CONTROL else ["--idempotency-key", "ticket-7"]
    event_id = json.loads(agent.run_command("--json", "post", realm.id, "door code 7391", *options).stdout)["event_id"]
    owner.run_command("message", "redact", realm.id, event_id)

    detail = agent.fetch_json(f"/v1/realms/{realm.id}/events/{event_id}")[1]
    idempotency = detail["header"]["content"].get("transaction", {}).get("idempotency") or {
        "key": "",
        "fingerprint": "",
    }
    secret = agent.fetch_json("/v1/idempotency-secret")[1]["secret"]
    prefix = (
        bytes.fromhex(secret + "01" + idempotency["key"]) + U32.encode(1) + POST_PERMISSION + bytes.fromhex(realm.id)
    )

    def compute_fingerprint(text):
        preimage = prefix + STRING.encode("") + BYTES.encode(text.encode()) + DEFAULT_WRITE_FIELDS
        return compute_hash(IDEMPOTENCY_DOMAIN, preimage).hex()

    guesses = (f"door code {number:04}" for number in range(10_000))
    matches = [text for text in guesses if compute_fingerprint(text) == idempotency["fingerprint"]]
    return not matches, f"the body is {detail['event']['body_status']}, and the header confirms {matches}"


run_case(run_scenario, "the header confirms no guess")
