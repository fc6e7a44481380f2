"""The objects and hash domains of format 1 that a client signs or verifies."""

from enum import IntEnum
from hashlib import sha256
from typing import Any

from .borsh import (
    BOOL,
    BYTES,
    STRING,
    U8,
    U16,
    U32,
    U64,
    Codec,
    define_enum,
    define_hex,
    define_names,
    define_names_or_value,
    define_option,
    define_struct,
    define_tagged_enum,
    define_vector,
)

Fields = dict[str, Any]
"""A protocol object or API response in its JSON form."""

FORMAT_VERSION = 1
RULES_VERSION = 1
MAX_BODY_BYTES = 1024 * 1024
MAX_ENTRIES_PER_COMMIT = 4096
ZERO_HASH = "00" * 32


class Domain(IntEnum):
    """The tag that separates each kind of hash from the others."""

    EVIDENCE = 0x10
    ROOT_KEY = 0x11
    ROOT_ROTATION = 0x12
    STATION_CERTIFICATE = 0x13
    GRANT = 0x15
    AGENT = 0x17
    NAME = 0x18
    CONTROL_EVENT = 0x1A
    EVENT = 0x20
    BODY = 0x21
    RECORD_KEY = 0x23
    BATCH_ROOT = 0x25
    ENTRY = 0x27
    ENTRIES = 0x28
    COMMIT = 0x29
    TRANSACTION = 0x2D
    IDEMPOTENCY = 0x2F
    STATE_KEY = 0x30
    STATE_VALUE = 0x31
    STATE_DIGEST = 0x32
    READ_TOKEN = 0x40
    REALM_ACCEPTANCE = 0x48
    PERSON_LABEL = 0x49
    DISPLAY_NAME = 0x4A


def compute_hash(domain: Domain, *encoded_fields: bytes) -> str:
    """Return the domain-separated SHA-256 hash of `encoded_fields`."""
    return sha256(bytes((domain, FORMAT_VERSION)) + b"".join(encoded_fields)).hexdigest()


HASH, SIGNATURE, SALT = define_hex(32), define_hex(64), define_hex(16)


def define_signed(content: Codec) -> Codec:
    return define_struct(content=content, signature=SIGNATURE)


def define_selection(item: Codec) -> Codec:
    return define_names_or_value(("any",), define_vector(item))


IDENTITY = define_struct(organization=HASH, person=HASH)
BASIS = define_struct(commit_number=U64, state_digest=HASH)
MERKLE_PATH = define_struct(directions=U32, siblings=define_vector(HASH))
STATION_SIGNATURE = define_struct(
    station_certificate=HASH, batch=define_struct(signature=SIGNATURE, path=MERKLE_PATH)
)

EXPECTED = define_names_or_value(("any", "absent"), U64)
MEMBERSHIP = define_struct(member=IDENTITY, role=define_names("reader", "writer", "admin", "owner"))
MESSAGE_REFERENCE = define_struct(author=IDENTITY, post=HASH)
PREDECESSOR = define_struct(realm=HASH, commit_number=U64, state_digest=HASH)
ACTION_VARIANTS = {
    "realm.create": define_struct(
        station=HASH, owner=IDENTITY, rules_version=U32, predecessor=define_option(PREDECESSOR)
    ),
    "realm.close": define_struct(),
    "realm.upgrade": define_struct(rules_version=U32),
    "realm.transfer": define_struct(station=HASH, tenure=U32, acceptance=STATION_SIGNATURE),
    "member.add": MEMBERSHIP,
    "member.set_role": MEMBERSHIP,
    "member.remove": define_struct(member=IDENTITY),
    "member.leave": define_struct(),
    "organization.remove": define_struct(organization=HASH),
    "circle.create": define_struct(),
    "message.post": define_struct(),
    "message.edit": MESSAGE_REFERENCE,
    "message.redact": MESSAGE_REFERENCE,
    "record.put": define_struct(
        key=HASH, expected=EXPECTED, hold_until=define_option(U64), override_hold=BOOL
    ),
    "record.delete": define_struct(key=HASH, expected=EXPECTED, override_hold=BOOL),
}
BODY = define_struct(salt=SALT, content=BYTES)
BODY_DIGEST = define_struct(hash=HASH, length=U32)
RECORD_BODY = define_struct(key=STRING, value=BYTES)
DISPLAY_NAME = define_struct(realm=HASH, text=STRING)
PERSON_LABEL = define_struct(person=IDENTITY, text=STRING)
CIRCLE_DESCRIPTOR = define_struct(secret=HASH, name=STRING)
WRITE_POLICY = define_struct(
    writers=define_selection(define_struct(organization=HASH, person=define_option(HASH))),
    excludes_agents=BOOL,
    is_immutable=BOOL,
)
TASK_FIELDS = {"key": HASH, "expected": EXPECTED, "attempt": U32}
ACTION = define_tagged_enum(
    {
        **ACTION_VARIANTS,
        "record.check": define_struct(key=HASH, expected=EXPECTED),
        "record.protect": define_struct(key=HASH, policy=WRITE_POLICY),
        "record.reserve": define_struct(key=HASH, policy=define_option(WRITE_POLICY)),
        "circle.set_max_hold": define_struct(max_hold_ms=U64),
        "task.claim": define_struct(**TASK_FIELDS, hold_until=U64, is_last_attempt=BOOL),
        "task.extend": define_struct(**TASK_FIELDS, hold_until=U64),
        "task.release": define_struct(**TASK_FIELDS, available_at=U64),
    }
)
EVENT = define_struct(
    realm=HASH,
    circle=HASH,
    evidence_id=HASH,
    basis=BASIS,
    nonce=define_hex(8),
    not_after=define_option(U64),
    action=ACTION,
    body=define_option(BODY_DIGEST),
)
# A link precedes the action, which has this offset in an event without `not_after`.
LINK_OFFSET, LINK_TAG = 145, b"\x80"
OPTIONAL_IDEMPOTENCY = define_option(define_struct(key=HASH, fingerprint=HASH))
TRANSACTION_LINK = define_struct(id=HASH, index=U16, count=U16, idempotency=OPTIONAL_IDEMPOTENCY)
OPTIONAL_BODY = define_option(BODY)

COMMIT_HEADER = define_struct(
    realm=HASH, number=U64, previous_hash=HASH, timestamp=U64, entries_hash=HASH, state_digest=HASH
)
OPTIONAL_HASH = define_option(HASH)
RECEIPT = define_struct(
    header=COMMIT_HEADER,
    entry_index=U32,
    attestation_hash=HASH,
    entry_path=MERKLE_PATH,
    handoff_hash=OPTIONAL_HASH,
    certificate=STATION_SIGNATURE,
)
REJECTION = define_struct(code=U8, message=STRING)
OUTCOMES = define_vector(
    define_enum(committed=RECEIPT, refused=REJECTION, expired=REJECTION, unknown=REJECTION)
)

STATE_SUMMARY = define_struct(
    realm=HASH, number=U64, history_root=HASH, timestamp=U64, entries_hash=HASH, map_root=HASH
)
MAP_PROOF = define_struct(
    other_leaf=define_option(define_struct(key=HASH, value=HASH)),
    steps=define_vector(define_struct(bit_index=U8, sibling=HASH)),
)
STATE_PROOF = define_struct(
    summary=STATE_SUMMARY, previous_hash=HASH, certificate=STATION_SIGNATURE, map_proof=MAP_PROOF
)
RECORD_STATE_TAG = b"\4"
HOLD = define_struct(holder=define_struct(identity=IDENTITY, agent=HASH), until=U64)
RECORD_STATE = define_struct(version=U64, body_digest=BODY_DIGEST, hold=define_option(HOLD))

PERMISSION = define_names(*ACTION_VARIANTS, "read")
SCOPE = define_struct(
    realms=define_selection(HASH),
    circles=define_selection(define_struct(circle=HASH, include_descendants=BOOL)),
    actions=define_selection(PERMISSION),
)
GRANT = define_struct(
    organization=HASH,
    kind=define_names("administrator", "person", "agent"),
    parent=OPTIONAL_HASH,
    subject_key=HASH,
    person=HASH,
    agent=HASH,
    enrolling_key=OPTIONAL_HASH,
    identity_nonce=SALT,
    name_hash=HASH,
    scope=SCOPE,
    expires_at=define_option(U64),
    delegation_depth=U8,
    nonce=SALT,
)
CONTROL_EVENT = define_struct(
    organization=HASH,
    signer=OPTIONAL_HASH,
    basis=BASIS,
    action=define_enum(grant=define_signed(GRANT), revoke=HASH, revoke_only=HASH),
)
READ_TOKEN = define_struct(evidence_id=HASH, audience=HASH, expires_at=U64)

ROOT_ROTATION = define_struct(predecessor=HASH, root_key=HASH, next_root_key_hash=HASH)
STATION_CERTIFICATE = define_struct(
    root=HASH,
    station_key=HASH,
    key_epoch=define_struct(root_generation=U32, counter=U32),
    revocation_count=U64,
    revocation_hash=HASH,
)
EVIDENCE = define_enum(
    genesis=define_struct(root_key=HASH, next_root_key_hash=HASH),
    root_rotation=define_signed(ROOT_ROTATION),
    station_certificate=define_signed(STATION_CERTIFICATE),
    grant=define_struct(issuer=HASH, grant=define_signed(GRANT), proof=STATE_PROOF),
    revocation=define_struct(organization=HASH, count=U64, previous=HASH, grant=HASH),
)
BUNDLE = define_vector(EVIDENCE)


def compute_evidence_id(evidence: Fields) -> str:
    return compute_hash(Domain.EVIDENCE, EVIDENCE.encode(evidence))


def compute_body_digest(body: Fields) -> Fields:
    return {"hash": compute_hash(Domain.BODY, BODY.encode(body)), "length": len(body["content"])}


def link_transaction(events: list[bytes], idempotency: Fields | None) -> tuple[str, list[bytes]]:
    """Return the id of the transaction of the encoded `events`, and the events with their links."""
    prefix = OPTIONAL_IDEMPOTENCY.encode(idempotency) + U32.encode(len(events))
    transaction_id = compute_hash(Domain.TRANSACTION, prefix, *events)
    link = {"id": transaction_id, "count": len(events), "idempotency": idempotency}
    linked = []
    for index, event in enumerate(events):
        encoded_link = LINK_TAG + TRANSACTION_LINK.encode({**link, "index": index})
        linked.append(event[:LINK_OFFSET] + encoded_link + event[LINK_OFFSET:])
        link["idempotency"] = None
    return transaction_id, linked


def hash_record_key(secret: str, key: str) -> str:
    return compute_hash(Domain.RECORD_KEY, HASH.encode(secret), STRING.encode(key))


def hash_name(salt: str, name: str) -> str:
    return compute_hash(Domain.NAME, SALT.encode(salt), STRING.encode(name))


def compute_record_version(cursor: str) -> int:
    """Return the version that a `record.put` at `cursor` gives its record."""
    commit_number, entry_index = cursor.split(".")[:2]
    return int(commit_number) * MAX_ENTRIES_PER_COMMIT + int(entry_index)
