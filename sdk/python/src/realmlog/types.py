"""The public value types. Ids are hexadecimal, and times are milliseconds since the Unix epoch."""

import base64
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, NotRequired, TypedDict

from .errors import RealmlogError
from .names import encode_text
from .protocol import Fields, compute_record_version

Content = str | bytes
ExpectedVersion = int | Literal["any", "absent"]
Role = Literal["reader", "writer", "admin", "owner"]
BodyStatus = Literal["available", "none", "unavailable", "gone", "redacted", "malformed"]
StaleReason = Literal[
    "station_unreachable",
    "catching_up",
    "waiting_for_body",
    "realm_stopped",
    "access_ended",
    "reconnecting",
]


class Identity(TypedDict):
    """A person, as realms name their members."""

    organization: str
    person: str


class Author(Identity):
    """An event's signer. Person and agent names are `None` outside their organization."""

    agent: str | None
    organization_name: str | None
    person_name: str | None
    agent_name: str | None
    display_name: NotRequired[str]
    """Declared by the person and unverified. Show it only together with the organization."""


class Head(TypedDict):
    """The newest commit of a realm on one node."""

    commit_number: int
    commit_hash: str
    state_digest: str
    timestamp: int
    event_count: int
    station: str
    generation: NotRequired[dict[str, int]]


class Rejection(TypedDict):
    """A stable error code and its explanation."""

    code: str
    message: str


class Realm(TypedDict):
    """A realm of which the signer's person is a member."""

    id: str
    name: str | None
    role: Role
    head: Head
    is_pending: bool
    stop_reason: Rejection | None


class RealmList(TypedDict):
    """`is_incomplete` says that the node is still fetching or confirming realms that it omits."""

    realms: list[Realm]
    is_incomplete: bool
    has_all_known_realms: bool
    """Any missing realm is refused by the mirror policy, or unknown to the node."""
    start_cursors: NotRequired[dict[str, str]]
    """What a stream of all realms that starts now needs besides the cursors of `realms`."""


class GrantView(TypedDict):
    """A link of a delegation chain."""

    id: str
    name: str | None
    grant: Fields


class Explanation(TypedDict):
    """The result of a dry run against commit `commit_number`."""

    allowed: bool
    commit_number: int | None
    rule: str | None
    error: Rejection | None
    failing_link: GrantView | None
    remedy: str | None


@dataclass(slots=True)
class Committed:
    """A committed event and its verified receipt. `commit_number` is valid as a `min_commit`."""

    event_id: str
    commit_number: int
    cursor: str
    receipt: Fields = field(repr=False)

    @property
    def version(self) -> int:
        """The record's new version, if the event is a `record.put`."""
        return compute_record_version(self.cursor)


@dataclass(slots=True)
class CommittedTransaction:
    """One `Committed` per operation. `is_repeated` says that an earlier call has committed them."""

    id: str
    operations: list[Committed]
    is_repeated: bool


class TransactionView(TypedDict):
    """`count` includes checks, and the operations in circles that the reader may not see."""

    id: str
    index: int
    count: int
    has_more: bool
    """Whether the next event of a subscription is another operation of this transaction."""


@dataclass(slots=True)
class Event:
    """A committed event. `content` is a message, a record's value or a new circle's name."""

    cursor: str
    event_id: str
    timestamp: int
    circle: str
    author: Author
    action: Fields
    message_id: str | None
    body_status: BodyStatus
    key: str | None
    content: bytes | None
    transaction: TransactionView | None = None

    @property
    def text(self) -> str | None:
        """`content` as UTF-8 with invalid bytes replaced, or `""` for an event without a body.

        It is `None` if the event has a body that cannot be read; `body_status` says why.
        """
        if self.content is None:
            return "" if self.body_status == "none" else None
        return self.content.decode(errors="replace")


@dataclass(slots=True)
class EventPage:
    """Events in the requested order. If `has_more`, `cursor` is the next `after` or `before`."""

    events: list[Event]
    cursor: str
    has_more: bool


@dataclass(frozen=True, slots=True)
class WritePolicy:
    """Who may put, delete or claim a record. The default restricts nobody."""

    writers: Sequence[Identity | str] | None = None
    """Up to 16 persons, or ids of organizations."""
    excludes_agents: bool = False
    is_immutable: bool = False


class StoredPolicy(TypedDict):
    """A protection or reservation. `author` is the record's creator, or the admin who reserved."""

    author: Identity
    writers: Literal["any"] | list[Fields]
    excludes_agents: bool
    is_immutable: bool


class RecordOrigin(TypedDict):
    """The put of a predecessor realm that a copied record cites, as the node has verified it."""

    status: Literal["verified", "superseded", "unverified", "invalid"]
    realm: str
    event_id: str | None
    author: Author | None
    timestamp: int | None


@dataclass(slots=True)
class Record:
    """One version of a record. `value` is `None` if it is deleted, gone or malformed.

    The changes that `watch_records` yields have no `protection`, `reservation`, `attempt_count` or
    `origin`.
    """

    key: str
    value: bytes | None
    version: int
    hold_until: int | None = None
    is_deleted: bool = False
    has_more: bool = field(default=False, compare=False)
    """Whether the next item of `watch_records` is another change of the same transaction."""
    author: Author | None = field(default=None, compare=False, repr=False)
    """The signer of `event_id`, which is the put. Both are `None` in the result of a write."""
    event_id: str | None = field(default=None, compare=False, repr=False)
    protection: StoredPolicy | None = field(default=None, compare=False, repr=False)
    reservation: StoredPolicy | None = field(default=None, compare=False, repr=False)
    attempt_count: int = field(default=0, compare=False, repr=False)
    """How often this version has been claimed as a task."""
    origin: RecordOrigin | None = field(default=None, compare=False, repr=False)
    """Set if the put is a copy from a predecessor realm. `author` is then only the copier."""

    @property
    def text(self) -> str:
        """`value` as UTF-8 with invalid bytes replaced, or `""` if the record is deleted."""
        return self.get_bytes().decode(errors="replace")

    def get_bytes(self) -> bytes:
        """Return `value`, or fail with `no_content` if it is gone or malformed."""
        if self.value is None and not self.is_deleted:
            message = f"version {self.version} of record {self.key!r} is gone or malformed"
            raise RealmlogError("no_content", message)
        return self.value or b""


@dataclass(slots=True)
class Task(Record):
    """A claimed record. `version` and `attempt_count` name the claim."""

    is_last_attempt: bool = False
    """Whether the task is dead if this attempt does not complete it."""
    claim_commit: int = 0
    """The claim's commit. A recovery can lose it, and `attempt_count` is then used again."""


@dataclass(slots=True)
class RecordPage:
    """Records in key order. `next` is the `after` of the next page, or `None` on the last."""

    records: list[Record]
    next: str | None


def encode_content(content: Content) -> bytes:
    return (
        encode_text("the content", content)
        if isinstance(content, str)
        else bytes(memoryview(content))
    )


def parse_content(content: Fields | None) -> bytes | None:
    if content is None:
        return None
    return str.encode(content["text"]) if "text" in content else base64.b64decode(content["base64"])


def parse_event(view: Fields) -> Event:
    fields: Fields = {name: view.get(name) for name in Event.__dataclass_fields__}
    fields["content"] = parse_content(view["content"])
    return Event(**fields)


def get_time_after(seconds: float) -> int:
    """Return the protocol time that is `seconds` from now, by the local clock."""
    return int((time.time() + seconds) * 1000)
