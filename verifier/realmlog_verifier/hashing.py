"""Domain-separated hashes."""

from enum import IntEnum
from hashlib import sha256

from .borsh import encode_struct

FORMAT_VERSION = 1
ZERO = bytes(32)


class Domain(IntEnum):
    """The tag that starts the hashed bytes."""

    EVIDENCE = 0x10
    ROOT_KEY = 0x11
    ROOT_ROTATION = 0x12
    STATION_CERTIFICATE = 0x13
    GRANT = 0x15
    PERSON = 0x16
    AGENT = 0x17
    NAME = 0x18
    CONTROL_REALM = 0x19
    CONTROL_EVENT = 0x1A
    EVENT = 0x20
    BODY = 0x21
    MESSAGE = 0x22
    RECORD_KEY = 0x23
    ADMISSION = 0x24
    BATCH_ROOT = 0x25
    ATTESTATION = 0x26
    ENTRY = 0x27
    ENTRIES = 0x28
    COMMIT = 0x29
    HANDOFF = 0x2A
    TRANSFER_ACCEPTANCE = 0x2B
    SUCCESSION = 0x2C
    TRANSACTION = 0x2D
    IDEMPOTENCY_KEY = 0x2E
    STATE_KEY = 0x30
    STATE_VALUE = 0x31
    STATE_DIGEST = 0x32
    READ_TOKEN = 0x40


def compute_hash(domain: Domain, *parts: object) -> bytes:
    """Computes `H(domain, parts)`. Each part is encoded bytes or a dataclass instance."""
    encoded = b"".join(part if isinstance(part, bytes) else encode_struct(part) for part in parts)
    return sha256(bytes([domain, FORMAT_VERSION]) + encoded).digest()
