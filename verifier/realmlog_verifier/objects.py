"""The protocol's objects. The order of fields and of union members is their wire order."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated

from .borsh import U8, U16, U32, U64, Prefix
from .merkle import Hash, MapProof, MerklePath

PublicKey = Annotated[bytes, 32]
Signature = Annotated[bytes, 64]


class Role(IntEnum):
    READER = 0
    WRITER = 1
    ADMIN = 2
    OWNER = 3


class GrantKind(IntEnum):
    ADMINISTRATOR = 0
    PERSON = 1
    AGENT = 2


class Permission(IntEnum):
    REALM_CREATE = 0
    REALM_CLOSE = 1
    REALM_UPGRADE = 2
    REALM_TRANSFER = 3
    MEMBER_ADD = 4
    MEMBER_SET_ROLE = 5
    MEMBER_REMOVE = 6
    MEMBER_LEAVE = 7
    ORGANIZATION_REMOVE = 8
    CIRCLE_CREATE = 9
    MESSAGE_POST = 10
    MESSAGE_EDIT = 11
    MESSAGE_REDACT = 12
    RECORD_PUT = 13
    RECORD_DELETE = 14
    READ = 15


@dataclass(frozen=True)
class BatchSignature:
    signature: Signature
    path: MerklePath


@dataclass(frozen=True)
class StationSignature:
    station_certificate: Hash
    batch: BatchSignature


@dataclass(frozen=True)
class Identity:
    organization: Hash
    person: Hash


@dataclass(frozen=True)
class Actor:
    identity: Identity
    agent: Hash


@dataclass(frozen=True)
class CircleScope:
    circle: Hash
    include_descendants: bool


@dataclass(frozen=True)
class Scope:
    """A `Selection` has the encoding of an optional list, where None is `Any`."""

    realms: tuple[Hash, ...] | None
    circles: tuple[CircleScope, ...] | None
    actions: tuple[Permission, ...] | None


@dataclass(frozen=True)
class Grant:
    organization: Hash
    kind: GrantKind
    parent: Hash | None
    subject_key: PublicKey
    person: Hash
    agent: Hash
    enrolling_key: PublicKey | None
    identity_nonce: Annotated[bytes, 16]
    name_hash: Hash
    scope: Scope
    expires_at: U64 | None
    delegation_depth: U8
    nonce: Annotated[bytes, 16]


@dataclass(frozen=True)
class StateSummary:
    realm: Hash
    number: U64
    history_root: Hash
    timestamp: U64
    entries_hash: Hash
    map_root: Hash


@dataclass(frozen=True)
class StateProof:
    summary: StateSummary
    previous_hash: Hash
    certificate: StationSignature
    map_proof: MapProof


@dataclass(frozen=True, order=True)
class KeyEpoch:
    root_generation: U32
    counter: U32


@dataclass(frozen=True)
class Genesis:
    root_key: PublicKey
    next_root_key_hash: Hash


@dataclass(frozen=True)
class RootRotation:
    predecessor: Hash
    root_key: PublicKey
    next_root_key_hash: Hash


@dataclass(frozen=True)
class SignedRootRotation:
    content: RootRotation
    signature: Signature


@dataclass(frozen=True)
class RevocationLog:
    count: U64
    hash: Hash


@dataclass(frozen=True)
class StationCertificate:
    root: Hash
    station_key: PublicKey
    key_epoch: KeyEpoch
    revocations: RevocationLog


@dataclass(frozen=True)
class SignedStationCertificate:
    content: StationCertificate
    signature: Signature


@dataclass(frozen=True)
class BundlePart:
    issuer: Hash
    grant: Grant
    signature: Signature
    proof: StateProof


@dataclass(frozen=True)
class Revocation:
    organization: Hash
    count: U64
    previous: Hash
    grant: Hash


EvidenceObject = Genesis | SignedRootRotation | SignedStationCertificate | BundlePart | Revocation


@dataclass(frozen=True)
class Predecessor:
    realm: Hash
    commit_number: U64
    state_digest: Hash


@dataclass(frozen=True)
class AnyVersion:
    pass


@dataclass(frozen=True)
class AbsentVersion:
    pass


@dataclass(frozen=True)
class ExactVersion:
    version: U64


@dataclass(frozen=True)
class RealmCreate:
    station: Hash
    owner: Identity
    rules_version: U32
    predecessor: Predecessor | None


@dataclass(frozen=True)
class RealmClose:
    pass


@dataclass(frozen=True)
class RealmUpgrade:
    rules_version: U32


@dataclass(frozen=True)
class RealmTransfer:
    station: Hash
    tenure: U32
    acceptance: StationSignature


@dataclass(frozen=True)
class MemberAdd:
    member: Identity
    role: Role


@dataclass(frozen=True)
class MemberSetRole:
    member: Identity
    role: Role


@dataclass(frozen=True)
class MemberRemove:
    member: Identity


@dataclass(frozen=True)
class MemberLeave:
    pass


@dataclass(frozen=True)
class OrganizationRemove:
    organization: Hash


@dataclass(frozen=True)
class CircleCreate:
    pass


@dataclass(frozen=True)
class MessagePost:
    pass


@dataclass(frozen=True)
class MessageEdit:
    author: Identity
    post: Hash


@dataclass(frozen=True)
class MessageRedact:
    author: Identity
    post: Hash


@dataclass(frozen=True)
class RecordPut:
    key: Hash
    expected: AnyVersion | AbsentVersion | ExactVersion
    hold_until: U64 | None
    override_hold: bool


@dataclass(frozen=True)
class RecordDelete:
    key: Hash
    expected: AnyVersion | AbsentVersion | ExactVersion
    override_hold: bool


@dataclass(frozen=True)
class RecordCheck:
    key: Hash
    expected: AnyVersion | AbsentVersion | ExactVersion


@dataclass(frozen=True)
class PolicyWriter:
    organization: Hash
    person: Hash | None


@dataclass(frozen=True)
class WritePolicy:
    writers: tuple[PolicyWriter, ...] | None
    excludes_agents: bool
    is_immutable: bool


@dataclass(frozen=True)
class RecordProtect:
    key: Hash
    policy: WritePolicy


@dataclass(frozen=True)
class RecordReserve:
    key: Hash
    policy: WritePolicy | None


@dataclass(frozen=True)
class CircleSetMaxHold:
    max_hold_ms: U64


@dataclass(frozen=True)
class TaskAction:
    """The fields with which the three actions on a task begin."""

    key: Hash
    expected: AnyVersion | AbsentVersion | ExactVersion
    attempt: U32


@dataclass(frozen=True)
class TaskClaim(TaskAction):
    hold_until: U64
    is_last_attempt: bool


@dataclass(frozen=True)
class TaskExtend(TaskAction):
    hold_until: U64


@dataclass(frozen=True)
class TaskRelease(TaskAction):
    available_at: U64


Action = (
    RealmCreate
    | RealmClose
    | RealmUpgrade
    | RealmTransfer
    | MemberAdd
    | MemberSetRole
    | MemberRemove
    | MemberLeave
    | OrganizationRemove
    | CircleCreate
    | MessagePost
    | MessageEdit
    | MessageRedact
    | RecordPut
    | RecordDelete
    | RecordCheck
    | RecordProtect
    | RecordReserve
    | CircleSetMaxHold
    | TaskClaim
    | TaskExtend
    | TaskRelease
)


@dataclass(frozen=True)
class Basis:
    commit_number: U64
    state_digest: Hash


@dataclass(frozen=True)
class BodyDigest:
    hash: Hash
    length: U32


@dataclass(frozen=True)
class Idempotency:
    key: Hash
    fingerprint: Hash


@dataclass(frozen=True)
class TransactionLink:
    id: Hash
    index: U16
    count: U16
    idempotency: Idempotency | None


@dataclass(frozen=True)
class Event:
    realm: Hash
    circle: Hash
    evidence_id: Hash
    basis: Basis
    nonce: Annotated[bytes, 8]
    not_after: U64 | None
    transaction: Annotated[TransactionLink | None, Prefix(0x80)]
    action: Action
    body: BodyDigest | None


@dataclass(frozen=True)
class Checkpoint:
    organization: Hash
    station_certificate: Hash
    revocations: RevocationLog


@dataclass(frozen=True)
class Admission:
    checkpoint: Checkpoint
    time: U64
    batch: BatchSignature


@dataclass(frozen=True)
class Entry:
    event: Event
    signature: Signature
    admission: Admission


@dataclass(frozen=True)
class Generation:
    first_commit: U64
    offset: U64


@dataclass(frozen=True)
class NoHandoff:
    pass


@dataclass(frozen=True)
class Succession:
    handoff: StationSignature | None
    generation: Generation


@dataclass(frozen=True)
class Commit:
    timestamp: U64
    state_digest: Hash
    handoff: NoHandoff | StationSignature | Succession
    entries: tuple[Entry, ...]

    def get_handoff_certificate(self) -> StationSignature | None:
        """Returns the former station's certificate, in either variant that has one."""
        if isinstance(self.handoff, Succession):
            return self.handoff.handoff
        return self.handoff if isinstance(self.handoff, StationSignature) else None


@dataclass(frozen=True)
class CertifiedRun:
    realm: Hash
    first_number: U64
    previous_hash: Hash
    commits: tuple[Commit, ...]
    certificate: StationSignature


@dataclass(frozen=True)
class CommitHeader:
    realm: Hash
    number: U64
    previous_hash: Hash
    timestamp: U64
    entries_hash: Hash
    state_digest: Hash


@dataclass(frozen=True)
class Receipt:
    header: CommitHeader
    entry_index: U32
    attestation_hash: Hash
    entry_path: MerklePath
    handoff_hash: Hash | None
    certificate: StationSignature
