"""The hashes that tie entries, state proofs and receipts to a commit hash."""

from .borsh import U32, encode_value
from .hashing import Domain, compute_hash
from .merkle import Hash, compute_batch_root, compute_path_root, compute_proof_root
from .objects import CertifiedRun, Commit, CommitHeader, NoHandoff, Receipt, StateProof, Succession


def _hash_entry(entry_index: int, event_id: bytes, attestation_hash: bytes) -> bytes:
    return compute_hash(Domain.ENTRY, encode_value(U32, entry_index), event_id, attestation_hash)


def _hash_entries(handoff_hash: bytes | None, batch_root: bytes) -> bytes:
    return compute_hash(Domain.ENTRIES, encode_value(Hash | None, handoff_hash), batch_root)


def compute_entries_hash(commit: Commit) -> bytes:
    """Computes the `entries_hash` of the header of `commit`."""
    leaves = [
        _hash_entry(
            entry_index,
            compute_hash(Domain.EVENT, entry.event),
            compute_hash(Domain.ATTESTATION, entry.signature, entry.admission),
        )
        for entry_index, entry in enumerate(commit.entries)
    ]
    domain = Domain.SUCCESSION if isinstance(commit.handoff, Succession) else Domain.HANDOFF
    handoff_hash = None if commit.handoff == NoHandoff() else compute_hash(domain, commit.handoff)
    return _hash_entries(handoff_hash, compute_batch_root(leaves))


def compute_headers(run: CertifiedRun) -> list[CommitHeader]:
    """Computes the header of each commit of `run`."""
    headers, previous_hash = [], run.previous_hash
    for number, commit in enumerate(run.commits, run.first_number):
        entries_hash = compute_entries_hash(commit)
        header = CommitHeader(
            run.realm, number, previous_hash, commit.timestamp, entries_hash, commit.state_digest
        )
        headers.append(header)
        previous_hash = compute_hash(Domain.COMMIT, header)
    return headers


def compute_proof_commit_hash(proof: StateProof) -> bytes:
    """Computes the hash that the certificate of `proof` must cover."""
    summary = proof.summary
    header = CommitHeader(
        summary.realm,
        summary.number,
        proof.previous_hash,
        summary.timestamp,
        summary.entries_hash,
        compute_hash(Domain.STATE_DIGEST, summary),
    )
    return compute_hash(Domain.COMMIT, header)


def verify_map_proof(proof: StateProof, key: bytes, value: bytes | None) -> bool:
    """Whether `proof` maps the encoded `key` to the encoded `value`, or to nothing if None."""
    value_hash = None if value is None else compute_hash(Domain.STATE_VALUE, value)
    root = compute_proof_root(proof.map_proof, compute_hash(Domain.STATE_KEY, key), value_hash)
    return root == proof.summary.map_root


def verify_receipt_path(receipt: Receipt, event_id: bytes) -> bool:
    """Whether the header of `receipt` covers the event `event_id`."""
    leaf = _hash_entry(receipt.entry_index, event_id, receipt.attestation_hash)
    root = compute_path_root(leaf, receipt.entry_path)
    if root is None:
        return False
    return _hash_entries(receipt.handoff_hash, root) == receipt.header.entries_hash
