"""The Python SDK of realmlog. Start with `connect`."""

from .circle import Circle
from .client import Client
from .connection import Connection
from .contexts import connect
from .credential import Credential
from .errors import InvalidResponseError, RealmlogError, UnknownOutcomeError
from .operations import Check, Delete, Operation, Post, Protect, Put, Reserve
from .transactions import Transaction, TransactionResult
from .types import (
    Author,
    Committed,
    CommittedTransaction,
    Event,
    EventPage,
    ExpectedVersion,
    Explanation,
    Head,
    Identity,
    Realm,
    RealmList,
    Record,
    RecordOrigin,
    RecordPage,
    Role,
    StaleReason,
    StoredPolicy,
    Task,
    WritePolicy,
)

__all__ = [
    "Author",
    "Check",
    "Circle",
    "Client",
    "Committed",
    "CommittedTransaction",
    "Connection",
    "Credential",
    "Delete",
    "Event",
    "EventPage",
    "ExpectedVersion",
    "Explanation",
    "Head",
    "Identity",
    "InvalidResponseError",
    "Operation",
    "Post",
    "Protect",
    "Put",
    "Realm",
    "RealmList",
    "RealmlogError",
    "Record",
    "RecordOrigin",
    "RecordPage",
    "Reserve",
    "Role",
    "StaleReason",
    "StoredPolicy",
    "Task",
    "Transaction",
    "TransactionResult",
    "UnknownOutcomeError",
    "WritePolicy",
    "connect",
]
