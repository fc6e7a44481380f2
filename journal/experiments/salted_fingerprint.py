"""A client that masks a key's fingerprint with the salt of its body, against an unchanged node.

Run it with tests/ in PYTHONPATH, like a case. journal/bugs/fingerprint-confirms-redacted-text.md has the result.
"""

import json
import secrets

from harness import BINARY_6391EE76, SigningOrganization, compute_hash, run_case
from harness.signers import sign_object
from harness.wire import protocol
from harness.wire.borsh import BYTES, STRING, U32

DOMAIN, KEY_TEXT, TEXT = 0x2F, "ticket-7", "door code 7391"


def run_scenario():
    alpha = SigningOrganization("alpha")
    owner = alpha.enrol_person("alice")
    realm = owner.create_realm()
    secret = bytes.fromhex(owner.fetch_json("/v1/idempotency-secret")[1]["secret"])
    realm_id = bytes.fromhex(realm.id)
    key = compute_hash(DOMAIN, secret + b"\0" + realm_id + STRING.encode(KEY_TEXT))

    def compute_fingerprint(text, salt):
        operation = bytes([10]) + realm_id + STRING.encode("") + BYTES.encode(text.encode()) + bytes(3)
        return compute_hash(DOMAIN, secret + b"\1" + key + U32.encode(1) + operation + bytes.fromhex(salt))

    def submit_post(text):
        body = {"salt": secrets.token_hex(16), "content": text.encode()}
        plain = owner.sign_event(realm, realm.id, {"type": "message.post"}, body["content"])
        fields = protocol.EVENT.decode(plain["bytes"][: -64 - len(protocol.OPTIONAL_BODY.encode(body))])
        encoded = protocol.EVENT.encode(fields | {"body": protocol.compute_body_digest(body)})
        # The action and the body's digest have 38 bytes, and the link precedes them.
        start, end, idempotency = encoded[:-38], encoded[-38:], b"\1" + key + compute_fingerprint(text, body["salt"])
        link = b"\x80" + compute_hash(0x2D, idempotency + U32.encode(1) + encoded) + bytes([0, 0, 1, 0]) + idempotency
        event_id, signature = sign_object(owner.key, protocol.Domain.EVENT, start + link + end)
        submission = start + link + end + signature + protocol.OPTIONAL_BODY.encode(body)
        (result,) = owner.submit_batch([plain | {"id": event_id, "bytes": submission}])
        return result, body["salt"]

    def repeat_with_command(**options):
        arguments = ["--json", "post", realm.id, TEXT, "--idempotency-key", KEY_TEXT]
        result = owner.run_command(*arguments, check=False, **options)
        return result.stdout or result.stderr

    first, salt = submit_post(TEXT)
    detail = owner.fetch_json(f"/v1/realms/{realm.id}/events/{first['id']}")[1]
    stored = bytes.fromhex(detail["header"]["content"]["transaction"]["idempotency"]["fingerprint"])
    results = {
        "the header confirms the text without the salt": compute_fingerprint(TEXT, "") == stored,
        "the header confirms the text with the salt": compute_fingerprint(TEXT, salt) == stored,
        "a salted repetition": submit_post(TEXT)[0]["code"],
        "other content": submit_post("door code 0000")[0]["code"],
        "a repetition by 6391ee76": repeat_with_command(binary=BINARY_6391EE76),
    }
    return False, json.dumps(results)


run_case(run_scenario, "nothing")
