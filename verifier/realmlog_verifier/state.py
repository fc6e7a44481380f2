"""A realm's state, and the record that is kept of each applied commit."""

from dataclasses import dataclass, field

from .borsh import U8, U16, U32, U64
from .hashing import Domain, compute_hash
from .merkle import Hash, compute_map_root
from .objects import (
    Actor,
    BodyDigest,
    Checkpoint,
    CommitHeader,
    Generation,
    Identity,
    KeyEpoch,
    Predecessor,
    Role,
    WritePolicy,
)


@dataclass(frozen=True)
class Settings:
    station: Hash
    tenure: U32
    tenure_start: U64
    rules_version: U32
    closed: bool
    predecessor: Predecessor | None


@dataclass(frozen=True)
class Circle:
    parent: Hash | None
    depth: U8


@dataclass(frozen=True)
class Member:
    role: Role
    reader_since: U64
    writer_since: U64
    admin_since: U64
    owner_since: U64


@dataclass(frozen=True)
class Frontier:
    key_epoch: KeyEpoch
    root: Hash
    checkpoint: Checkpoint


@dataclass(frozen=True)
class Hold:
    holder: Actor
    until: U64


@dataclass(frozen=True)
class Record:
    version: U64
    body: BodyDigest
    hold: Hold | None


@dataclass(frozen=True)
class IdempotencyRecord:
    position: U64
    operation_count: U16
    fingerprint: Hash
    expires_at: U64


@dataclass(frozen=True)
class StoredPolicy:
    author: Identity
    policy: WritePolicy


@dataclass(frozen=True)
class MaxHold:
    milliseconds: U64


@dataclass(frozen=True)
class Task:
    attempt_count: U32
    is_last_attempt: bool
    available_at: U64


@dataclass
class State:
    """The state after one entry of commit `commit_number`.

    It has no `held_since`. That is derived from the sequence of states, so that the protocol's
    bookkeeping is compared with what it stands for.
    """

    commit_number: int
    settings: Settings
    circles: dict[bytes, Circle] = field(default_factory=dict)
    roles: dict[tuple[bytes, Identity], Role] = field(default_factory=dict)
    frontiers: dict[bytes, Frontier] = field(default_factory=dict)
    records: dict[tuple[bytes, bytes], Record] = field(default_factory=dict)
    generation: Generation | None = None
    idempotency_keys: dict[tuple[bytes, bytes], IdempotencyRecord] = field(default_factory=dict)
    protections: dict[tuple[bytes, bytes], StoredPolicy] = field(default_factory=dict)
    reservations: dict[tuple[bytes, bytes], StoredPolicy] = field(default_factory=dict)
    max_holds: dict[bytes, MaxHold] = field(default_factory=dict)
    tasks: dict[tuple[bytes, bytes], Task] = field(default_factory=dict)

    def copy_for_commit(self, commit_number: int) -> "State":
        """Returns a copy for an entry of commit `commit_number` to change."""
        return State(
            commit_number,
            self.settings,
            dict(self.circles),
            dict(self.roles),
            dict(self.frontiers),
            dict(self.records),
            self.generation,
            dict(self.idempotency_keys),
            dict(self.protections),
            dict(self.reservations),
            dict(self.max_holds),
            dict(self.tasks),
        )

    def list_ancestors(self, circle: bytes) -> list[bytes]:
        """Lists the proper ancestors of `circle`, its parent first."""
        parent = self.circles[circle].parent
        return [] if parent is None else [parent, *self.list_ancestors(parent)]

    def has_role(self, membership: tuple[bytes, Identity], role: Role) -> bool:
        """Whether the (circle, identity) pair `membership` has at least `role`."""
        return self.roles.get(membership, -1) >= role


@dataclass(frozen=True)
class AppliedCommit:
    """A commit's header, and for each of its entries the event id and the resulting state."""

    header: CommitHeader
    event_ids: list[bytes] = field(default_factory=list)
    states: list[State] = field(default_factory=list)


def _derive_member(states: list[State], membership: tuple[bytes, Identity]) -> Member:
    role = states[-1].roles[membership]
    held_since, lowest_role = [0] * len(Role), int(role)
    for state in reversed(states):
        lowest_role = min(lowest_role, state.roles.get(membership, -1))
        if lowest_role < 0:
            break
        held_since[: lowest_role + 1] = [state.commit_number] * (lowest_role + 1)
    return Member(role, *held_since)


def compute_state_root(commits: list[AppliedCommit]) -> bytes:
    """Computes the map root after the last entry of `commits`, a realm's whole log."""
    states = [state for commit in commits for state in commit.states]
    state = states[-1]
    items: list[tuple[int, tuple[object, ...], object]] = [
        (0, (), state.settings),
        *((1, (key,), circle) for key, circle in state.circles.items()),
        *((2, key, _derive_member(states, key)) for key in state.roles),
        *((3, (key,), frontier) for key, frontier in state.frontiers.items()),
        *((4, key, record) for key, record in state.records.items()),
        *([(6, (), state.generation)] if state.generation else []),
        *((7, key, record) for key, record in state.idempotency_keys.items()),
        *((8, key, policy) for key, policy in state.protections.items()),
        *((9, key, policy) for key, policy in state.reservations.items()),
        *((10, (key,), max_hold) for key, max_hold in state.max_holds.items()),
        *((11, key, task) for key, task in state.tasks.items()),
    ]
    return compute_map_root([_hash_item(*item) for item in items])


def _hash_item(variant_index: int, key: tuple[object, ...], value: object) -> tuple[bytes, bytes]:
    tag = bytes([variant_index])
    return compute_hash(Domain.STATE_KEY, tag, *key), compute_hash(Domain.STATE_VALUE, tag, value)
