"""The Python SDK of realmlog. Start with `connect`."""

from .circle import Circle
from .client import Client
from .connection import Connection
from .contexts import connect
from .credential import Credential
from .errors import InvalidResponseError, RealmlogError, UnknownOutcomeError
from .types import (
    Author,
    Committed,
    Event,
    EventPage,
    ExpectedVersion,
    Explanation,
    Head,
    Identity,
    Realm,
    RealmList,
    Record,
    RecordPage,
    Role,
    StaleReason,
)

__all__ = [
    "Author",
    "Circle",
    "Client",
    "Committed",
    "Connection",
    "Credential",
    "Event",
    "EventPage",
    "ExpectedVersion",
    "Explanation",
    "Head",
    "Identity",
    "InvalidResponseError",
    "Realm",
    "RealmList",
    "RealmlogError",
    "Record",
    "RecordPage",
    "Role",
    "StaleReason",
    "UnknownOutcomeError",
    "connect",
]
