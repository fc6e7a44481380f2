"""Offline checks of receipts, state proofs and station identities. See docs/merkle.md."""

from functools import lru_cache
from hashlib import sha256
from typing import NamedTuple

from .borsh import U32
from .errors import InvalidResponseError
from .protocol import (
    COMMIT_HEADER,
    HASH,
    OPTIONAL_HASH,
    ROOT_ROTATION,
    STATE_SUMMARY,
    STATION_CERTIFICATE,
    ZERO_HASH,
    Domain,
    Fields,
    compute_evidence_id,
    compute_hash,
)
from .signatures import is_valid_signature

MAX_PATH_LENGTH = 24
MAX_CACHED_SIGNATURES = 4096
BATCH_NODE_TAG, MAP_LEAF_TAG, MAP_BRANCH_TAG = "00", "02", "03"


class Station(NamedTuple):
    """A station key that is verified from its organization's genesis."""

    organization: str
    key: str
    is_first_key: bool


def hash_node(preimage: str) -> str:
    return sha256(bytes.fromhex(preimage)).hexdigest()


def compute_path_root(leaf: str, path: Fields) -> str:
    directions, siblings = path["directions"], path["siblings"]
    if len(siblings) > MAX_PATH_LENGTH or directions >> len(siblings):
        raise InvalidResponseError(f"path of {len(siblings)} siblings has directions {directions}")
    node = leaf
    for index, sibling in enumerate(siblings):
        children = sibling + node if directions >> index & 1 else node + sibling
        node = hash_node(BATCH_NODE_TAG + children)
    return node


def get_bit(key: str, bit_index: int) -> int:
    return int(key, 16) >> (255 - bit_index) & 1


def compute_map_root(proof: Fields, key: str, value: str | None) -> str | None:
    """Return the root under which `key` has `value` (`None`: is absent), if `proof` gives one."""
    other_leaf = proof["other_leaf"]
    if other_leaf is None:
        if value is None:
            return None if proof["steps"] else ZERO_HASH
    elif value is not None or other_leaf["key"] == key:
        return None
    leaf: Fields = other_leaf or {"key": key, "value": value}
    node, previous_index = hash_node(MAP_LEAF_TAG + leaf["key"] + leaf["value"]), 256
    for step in proof["steps"]:
        bit_index, sibling = step["bit_index"], step["sibling"]
        bit = get_bit(key, bit_index)
        if bit_index >= previous_index or get_bit(leaf["key"], bit_index) != bit:
            return None
        children = sibling + node if bit else node + sibling
        node, previous_index = hash_node(f"{MAP_BRANCH_TAG}{bit_index:02x}{children}"), bit_index
    return node


@lru_cache(MAX_CACHED_SIGNATURES)
def verify_signature(key: str, message: str, signature: str) -> None:
    """Successes are cached, because one signature covers a whole batch of receipts."""
    if not is_valid_signature(bytes.fromhex(key), bytes.fromhex(message), bytes.fromhex(signature)):
        raise InvalidResponseError(f"key {key} did not sign {message}")


def verify_station_identity(identity: Fields, certificate_id: str) -> Station:
    """Follow the root rotations from the genesis to the station certificate `certificate_id`."""
    root = identity["genesis"]
    organization = root_id = compute_evidence_id({"genesis": root})
    for signed in identity["rotations"]:
        rotation = signed["content"]
        key_hash = compute_hash(Domain.ROOT_KEY, HASH.encode(rotation["root_key"]))
        if rotation["predecessor"] != root_id or key_hash != root["next_root_key_hash"]:
            raise InvalidResponseError(f"key {rotation['root_key']} does not follow root {root_id}")
        message = compute_hash(Domain.ROOT_ROTATION, ROOT_ROTATION.encode(rotation))
        verify_signature(rotation["root_key"], message, signed["signature"])
        root, root_id = rotation, compute_evidence_id({"root_rotation": signed})
    signed = identity["certificate"]
    certificate = signed["content"]
    if (
        compute_evidence_id({"station_certificate": signed}) != certificate_id
        or certificate["root"] != root_id
        or certificate["key_epoch"]["root_generation"] != len(identity["rotations"])
    ):
        raise InvalidResponseError(f"root {root_id} did not issue certificate {certificate_id}")
    message = compute_hash(Domain.STATION_CERTIFICATE, STATION_CERTIFICATE.encode(certificate))
    verify_signature(root["root_key"], message, signed["signature"])
    is_first_key = not any(certificate["key_epoch"].values())
    return Station(organization, certificate["station_key"], is_first_key)


def verify_commit_signature(header: Fields, certificate: Fields, station: Station) -> None:
    commit_hash = compute_hash(Domain.COMMIT, COMMIT_HEADER.encode(header))
    root = compute_path_root(commit_hash, certificate["batch"]["path"])
    message = compute_hash(Domain.BATCH_ROOT, HASH.encode(root))
    verify_signature(station.key, message, certificate["batch"]["signature"])


def verify_inclusion(receipt: Fields, event_id: str) -> None:
    """Check that the receipt's commit holds `event_id`. The caller verifies the certificate."""
    entry_hash = compute_hash(
        Domain.ENTRY,
        U32.encode(receipt["entry_index"]),
        bytes.fromhex(event_id + receipt["attestation_hash"]),
    )
    root = compute_path_root(entry_hash, receipt["entry_path"])
    handoff = OPTIONAL_HASH.encode(receipt["handoff_hash"])
    if (
        compute_hash(Domain.ENTRIES, handoff, HASH.encode(root))
        != receipt["header"]["entries_hash"]
    ):
        raise InvalidResponseError(f"the receipt does not prove event {event_id}")


def verify_state_value(proof: Fields, key: bytes, value: bytes | None) -> Fields:
    """Check that the state maps `key` to `value`. Return the header that must be certified."""
    summary = proof["summary"]
    key_hash = compute_hash(Domain.STATE_KEY, key)
    value_hash = None if value is None else compute_hash(Domain.STATE_VALUE, value)
    if compute_map_root(proof["map_proof"], key_hash, value_hash) != summary["map_root"]:
        raise InvalidResponseError(f"the state proof does not prove the value of key {key_hash}")
    state_digest = compute_hash(Domain.STATE_DIGEST, STATE_SUMMARY.encode(summary))
    return {**summary, "previous_hash": proof["previous_hash"], "state_digest": state_digest}
