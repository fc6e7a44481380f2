"""The Merkle structures of docs/merkle.md, always computed from all of their leaves."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from hashlib import sha256
from typing import Annotated

from .borsh import U8, U32
from .hashing import ZERO

Hash = Annotated[bytes, 32]

_BATCH_NODE, _MOUNTAIN_NODE, _MAP_LEAF, _MAP_BRANCH = range(4)
_MAX_PATH_LENGTH = 24


@dataclass(frozen=True)
class MerklePath:
    directions: U32
    siblings: tuple[Hash, ...]


@dataclass(frozen=True)
class MapLeaf:
    key: Hash
    value: Hash


@dataclass(frozen=True)
class MapProofStep:
    bit_index: U8
    sibling: Hash


@dataclass(frozen=True)
class MapProof:
    other_leaf: MapLeaf | None
    steps: tuple[MapProofStep, ...]


def _hash_node(tag: int, *parts: bytes) -> bytes:
    return sha256(bytes([tag]) + b"".join(parts)).digest()


def _compute_tree_root(tag: int, leaves: Sequence[bytes]) -> bytes:
    if len(leaves) <= 1:
        return leaves[0] if leaves else ZERO
    pairs = [leaves[index : index + 2] for index in range(0, len(leaves), 2)]
    parents = [_hash_node(tag, *pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return _compute_tree_root(tag, parents)


def compute_batch_root(leaves: Sequence[bytes]) -> bytes:
    """Computes the root of the batch tree over `leaves`."""
    return _compute_tree_root(_BATCH_NODE, leaves)


def compute_path_root(leaf: bytes, path: MerklePath) -> bytes | None:
    """Follows a batch tree path from `leaf`. Returns None if `path` is malformed."""
    if len(path.siblings) > _MAX_PATH_LENGTH or path.directions >> len(path.siblings):
        return None
    node = leaf
    for index, sibling in enumerate(path.siblings):
        children = sibling + node if path.directions >> index & 1 else node + sibling
        node = _hash_node(_BATCH_NODE, children)
    return node


def compute_mountain_root(leaves: Sequence[bytes]) -> bytes:
    """Computes the root of the mountain range over `leaves`."""
    peaks = []
    while leaves:
        leaf_count = 1 << (len(leaves).bit_length() - 1)
        peaks.append(_compute_tree_root(_MOUNTAIN_NODE, leaves[:leaf_count]))
        leaves = leaves[leaf_count:]
    return reduce(lambda root, peak: _hash_node(_MOUNTAIN_NODE, root, peak), peaks or [ZERO])


def _get_bit(key: bytes, bit_index: int) -> int:
    return key[bit_index // 8] >> (7 - bit_index % 8) & 1


def compute_map_root(entries: Sequence[tuple[bytes, bytes]]) -> bytes:
    """Computes the root of the map that holds the (key, value) pairs in `entries`."""
    if len(entries) <= 1:
        return _hash_node(_MAP_LEAF, *entries[0]) if entries else ZERO
    first, last = min(entries)[0], max(entries)[0]
    bit_index = 256 - (int.from_bytes(first) ^ int.from_bytes(last)).bit_length()
    children = (
        compute_map_root([entry for entry in entries if _get_bit(entry[0], bit_index) == bit])
        for bit in (0, 1)
    )
    return _hash_node(_MAP_BRANCH, bytes([bit_index]), *children)


def compute_proof_root(proof: MapProof, key: bytes, value: bytes | None) -> bytes | None:
    """Returns the root under which `proof` maps `key` to `value`, where None claims absence."""
    if value is not None and proof.other_leaf is None:
        leaf = MapLeaf(key, value)
    elif value is None and proof.other_leaf is not None and proof.other_leaf.key != key:
        leaf = proof.other_leaf
    else:
        return ZERO if value is None and proof == MapProof(None, ()) else None
    node, previous_index = _hash_node(_MAP_LEAF, leaf.key, leaf.value), 256
    for step in proof.steps:
        bit = _get_bit(key, step.bit_index)
        if step.bit_index >= previous_index or _get_bit(leaf.key, step.bit_index) != bit:
            return None
        children = step.sibling + node if bit else node + step.sibling
        node = _hash_node(_MAP_BRANCH, bytes([step.bit_index]), children)
        previous_index = step.bit_index
    return node
