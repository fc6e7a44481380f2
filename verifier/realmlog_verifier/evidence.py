"""Validity of evidence objects. Every call walks back to the organization's genesis."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeVar

from .borsh import decode_value, encode_value
from .commitments import compute_proof_commit_hash, verify_map_proof
from .hashing import ZERO, Domain, compute_hash
from .merkle import compute_path_root
from .objects import (
    BatchSignature,
    BundlePart,
    EvidenceObject,
    Genesis,
    Grant,
    GrantKind,
    PublicKey,
    Revocation,
    RevocationLog,
    SignedRootRotation,
    SignedStationCertificate,
    StationCertificate,
    StationSignature,
)
from .signatures import is_valid_key, verify_signature
from .verdicts import RejectionError, UndecidedError, check_rule

_MAX_ROOT_GENERATION = 255
_ROOT_DELEGATION_DEPTH = 8
_MAX_SCOPE_ITEMS = 256
_LIVE_GRANT = bytes([5])
_Object = TypeVar("_Object")


@dataclass(frozen=True)
class Root:
    """A valid root. `lineage` holds the ids from the genesis to this root."""

    lineage: tuple[bytes, ...]
    key: bytes
    next_key_hash: bytes

    @property
    def organization(self) -> bytes:
        return self.lineage[0]

    @property
    def generation(self) -> int:
        return len(self.lineage) - 1


def _check_valid(condition: object) -> None:
    check_rule(condition, "invalid_evidence")


def verify_batch_signature(batch: BatchSignature, leaf: bytes, public_key: bytes) -> bool:
    """Whether `batch` covers `leaf` under `public_key`."""
    root = compute_path_root(leaf, batch.path)
    if root is None:
        return False
    return verify_signature(public_key, compute_hash(Domain.BATCH_ROOT, root), batch.signature)


class Evidence:
    """Unvalidated objects by id. Methods reject with `invalid_evidence`."""

    def __init__(self, encoded_objects: Iterable[bytes]) -> None:
        self._objects: dict[bytes, EvidenceObject] = {
            compute_hash(Domain.EVIDENCE, data): decode_value(EvidenceObject, data)
            for data in encoded_objects
        }

    def _get_object(self, evidence_id: bytes, kind: type[_Object]) -> _Object:
        _check_valid(evidence_id != ZERO)
        if evidence_id not in self._objects:
            raise UndecidedError("unknown_evidence")
        evidence_object = self._objects[evidence_id]
        if not isinstance(evidence_object, kind):
            raise RejectionError("invalid_evidence")
        return evidence_object

    def verify_root(self, evidence_id: bytes) -> Root:
        """Validates a genesis or a rotation."""
        genesis = self._objects.get(evidence_id)
        if isinstance(genesis, Genesis):
            _check_valid(is_valid_key(genesis.root_key))
            return Root((evidence_id,), genesis.root_key, genesis.next_root_key_hash)
        signed = self._get_object(evidence_id, SignedRootRotation)
        rotation, key = signed.content, signed.content.root_key
        predecessor = self.verify_root(rotation.predecessor)
        _check_valid(
            predecessor.generation < _MAX_ROOT_GENERATION
            and predecessor.next_key_hash == compute_hash(Domain.ROOT_KEY, key)
            and is_valid_key(key)
            and verify_signature(
                key, compute_hash(Domain.ROOT_ROTATION, rotation), signed.signature
            )
        )
        return Root((*predecessor.lineage, evidence_id), key, rotation.next_root_key_hash)

    def verify_certificate(self, evidence_id: bytes) -> tuple[StationCertificate, Root]:
        """Validates a station certificate, and returns it with the root that signed it."""
        signed = self._get_object(evidence_id, SignedStationCertificate)
        certificate = signed.content
        root = self.verify_root(certificate.root)
        self.verify_revocation_log(certificate.revocations, root.organization)
        message = compute_hash(Domain.STATION_CERTIFICATE, certificate)
        _check_valid(
            root.generation == certificate.key_epoch.root_generation
            and verify_signature(root.key, message, signed.signature)
            and is_valid_key(certificate.station_key)
        )
        return certificate, root

    def verify_station_signature(self, signature: StationSignature, leaf: bytes) -> bytes:
        """Validates `signature` over `leaf`, and returns the organization that made it."""
        certificate, root = self.verify_certificate(signature.station_certificate)
        _check_valid(verify_batch_signature(signature.batch, leaf, certificate.station_key))
        return root.organization

    def verify_revocation_log(self, log: RevocationLog, organization: bytes) -> list[bytes]:
        """Validates a log of `organization`, and returns its grant ids, oldest first."""
        grant_ids, evidence_id = [], log.hash
        for count in range(log.count, 0, -1):
            revocation = self._get_object(evidence_id, Revocation)
            _check_valid(revocation.count == count and revocation.organization == organization)
            grant_ids.append(revocation.grant)
            evidence_id = revocation.previous
        _check_valid(evidence_id == ZERO)
        return grant_ids[::-1]

    def verify_grant_chain(self, evidence_id: bytes) -> list[Grant]:
        """Validates a bundle part, and returns the grants from the root's down to its own."""
        part = self._get_object(evidence_id, BundlePart)
        grant, grant_id = part.grant, compute_hash(Domain.GRANT, part.grant)
        if isinstance(self._objects.get(part.issuer), BundlePart):
            ancestors = self.verify_grant_chain(part.issuer)
            organization, issuer_key = ancestors[-1].organization, ancestors[-1].subject_key
            _check_valid(_is_valid_delegation(grant, ancestors[-1]))
        else:
            ancestors, root = [], self.verify_root(part.issuer)
            organization, issuer_key = root.organization, root.key
            _check_valid(_is_valid_root_grant(grant))
        selections = (grant.scope.realms, grant.scope.circles, grant.scope.actions)
        commit_hash = compute_proof_commit_hash(part.proof)
        _check_valid(
            grant.organization == organization
            and all(len(items or ()) <= _MAX_SCOPE_ITEMS for items in selections)
            and is_valid_key(grant.subject_key)
            and verify_signature(issuer_key, grant_id, part.signature)
            and part.proof.summary.realm == compute_hash(Domain.CONTROL_REALM, organization)
            and verify_map_proof(part.proof, _LIVE_GRANT + grant_id, _LIVE_GRANT)
            and self.verify_station_signature(part.proof.certificate, commit_hash) == organization
        )
        return [*ancestors, grant]


def _is_person_grant(grant: Grant) -> bool:
    enrolling_key = encode_value(PublicKey | None, grant.enrolling_key)
    person = compute_hash(Domain.PERSON, grant.organization, enrolling_key, grant.identity_nonce)
    return (grant.kind, grant.person, grant.agent) == (GrantKind.PERSON, person, ZERO)


def _is_valid_root_grant(grant: Grant) -> bool:
    if grant.parent is not None or grant.delegation_depth >= _ROOT_DELEGATION_DEPTH:
        return False
    if grant.kind == GrantKind.ADMINISTRATOR:
        return (grant.enrolling_key, grant.person, grant.agent) == (None, ZERO, ZERO)
    return _is_person_grant(grant)


def _is_valid_delegation(grant: Grant, issuer: Grant) -> bool:
    issuer_id = compute_hash(Domain.GRANT, issuer)
    if grant.parent != issuer_id or grant.delegation_depth >= issuer.delegation_depth:
        return False
    if issuer.kind == GrantKind.ADMINISTRATOR:
        return grant.enrolling_key == issuer.subject_key and _is_person_grant(grant)
    agent = compute_hash(Domain.AGENT, issuer.person, issuer.agent, grant.identity_nonce)
    expected = (GrantKind.AGENT, None, issuer.person, agent)
    return (grant.kind, grant.enrolling_key, grant.person, grant.agent) == expected
